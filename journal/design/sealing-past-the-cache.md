# Sealing past the cache

## The problem

A large body is sealed into [pages that are lent](lending-pages.md) to its socket. They have left the cache by the time that they come back, and on loopback another core has read them.
So each store first fetched the line that it would overwrite. Sealing a MiB took 174 µs, where it takes 87 alone.

## The change

`aegis.Stream` writes the cipher text with non-temporal stores, which fetch nothing. A card reads those pages from memory anyway. Bodies that are copied into a socket are sealed as before, since Linux reads them at once.
The stores are of 16 bytes, because each segment's tag moves the next one by that much.

One lab on 32 quiet Zen 3 cores changed a switch every 200 ms. These are ratios of work for each core: the median of 8 to 12 rounds in each of three runs, and the worst round of all. The host stole 0.1 s in each run.

| load | ratio |
| --- | --- |
| 1 MiB reads from disk | 1.10, 1.06, 1.05 (0.93) |
| 256 KiB reads from disk | 0.99, 1.03, 1.05 (0.91) |
| One stream of 1 MiB reads from disk | 1.02, 1.06, 1.04 (0.91) |
| 1 MiB writes | 1.02, 1.03, 1.00 (0.79) |

## Wrong guesses

- **We first stored the tag in the ordinary way,** and took the 3% of a server that then showed after the loop for the fence. Leaving the fence out changed nothing. The tag's store was waiting for its line, and streaming it too removed that.
- On four busy cores the whole change gave only 1.00 to 1.06, and we had once dropped it for that. We think that a lab which shares four cores seldom has a line in another group's cache.
- Opening past the cache gave 0.96 to 1.01, and was not built. Linux copies those bytes to the client at once.
