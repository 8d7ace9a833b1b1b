package wire

// NoSystem is the System of a server whose machine has no ID. Those of other servers are odd.
const NoSystem = 2
