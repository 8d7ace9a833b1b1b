# Snapshots as layers

Copies protect against hardware, and nothing protects a master from `rm` or `mkfs`. A snapshot begins an empty layer of
each unit, which is a 2 TiB window of its offsets. The store's layers and the model of the cut are built. No command makes a snapshot.
