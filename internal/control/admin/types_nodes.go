package admin

import (
	"causeway/internal/cluster"
)

// Node is a server or gateway.
type Node struct {
	Name string       `json:"name"`
	Role cluster.Role `json:"role"`
	Rack string       `json:"rack,omitempty"`
	// Machine is the same for the servers that share one.
	Machine string `json:"machine,omitempty"`
	Addr    string `json:"addr"`
	// Version names the release that it ran at its last start.
	Version string `json:"version"`
	// State is "up", or a comma list of: down, silent, blamed, fenced, disk-failed,
	// disk-hung, slow, full, draining, maintenance.
	State     string `json:"state"`
	Reporting bool   `json:"reporting"`
	Draining  bool   `json:"draining"`
	// Copies counts the units that a server holds, moves' targets too.
	Copies    int   `json:"copies"`
	Primaries int   `json:"primaries"`
	Used      int64 `json:"used_bytes"`
	Capacity  int64 `json:"capacity_bytes"`
	// Shards counts those of archives that a server holds, moves' targets too.
	Shards int `json:"shards,omitempty"`
	// UseUnknown means that a server has copies and has not reported to this manager, so that Used says nothing.
	UseUnknown bool `json:"use_unknown,omitempty"`
	// Connections counts a gateway's, with each attach as one. Clients leaves out the idle attaches, which no drain waits for.
	Connections int `json:"connections"`
	Clients     int `json:"clients"`
	// LastClients is Clients as of its last report, however old.
	LastClients int `json:"last_clients"`
	// Spares counts the only copies that have moved off a server, and that it keeps until their units have two again.
	Spares int `json:"spares"`
	// Logs counts the units whose deputy a server is, and whose absent copies may need its log.
	Logs int `json:"logs,omitempty"`
	// ClosedLogs counts the units whose deputy it was, and whose logs it keeps until two copies have those writes.
	ClosedLogs int `json:"closed_logs,omitempty"`
	// Aside counts the quarantined copies on a server, other than spares.
	Aside int `json:"aside,omitempty"`
	// Undecided counts those of them that keep the server from being removed.
	Undecided int `json:"undecided,omitempty"`
	// KeptFiles is set if a server had kept-* files at its last report.
	KeptFiles bool `json:"kept_files,omitempty"`
	// GivenUp is set from a give-up until the server reports that it has no copy left, or its disk is declared lost.
	GivenUp bool `json:"given_up,omitempty"`
	// Unheard is set if a server has been neither heard nor given up since most managers restarted.
	Unheard bool `json:"unheard,omitempty"`
}

// Matrix is the state of every direct link between a server and a gateway.
type Matrix struct {
	// Servers are sorted by rack, then by name, with numbers in their order.
	Servers  []MatrixNode `json:"servers"`
	Gateways []MatrixNode `json:"gateways"`
	// Rows has a string for each server, with a letter for each gateway:
	// '.' up, 'X' cut, '~' impaired, '?' unknown.
	Rows []string `json:"rows"`
	// OtherCuts has up to 50 nodes' bad links to other servers or to managers, the node with most first.
	OtherCuts  []Cuts `json:"other_cuts"`
	Stale      bool   `json:"stale"`
	Rebuilding bool   `json:"rebuilding"`
}

// Cuts are one node's direct links that are cut or impaired. They leave out those to a silent server.
type Cuts struct {
	Node string   `json:"node"`
	From []string `json:"from"`
}

// MatrixNode labels a row or a column.
type MatrixNode struct {
	Name      string `json:"name"`
	Rack      string `json:"rack,omitempty"`
	Reporting bool   `json:"reporting"`
}
