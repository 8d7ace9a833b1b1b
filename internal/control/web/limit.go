package web

// MaxConns is the most connections of each kind, new, active or idle, that a server of the page keeps.
const MaxConns = 256
