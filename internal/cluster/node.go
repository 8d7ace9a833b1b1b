package cluster

// Role is what a certificate entitles its holder to do.
type Role string

// The roles. A client is a workstation; an admin is an operator.
const (
	Manager Role = "manager"
	Server  Role = "server"
	Gateway Role = "gateway"
	Client  Role = "client"
	Admin   Role = "admin"
	// A viewer is an operator who changes nothing, and a help desk one who destroys nothing.
	Viewer   Role = "viewer"
	HelpDesk Role = "helpdesk"
)

// OperatorRoles may use the admin API. Each may do all that those before it may.
var OperatorRoles = []Role{Viewer, HelpDesk, Admin}

// Identity is what a certificate proves.
type Identity struct {
	Name string
	Role Role
}

// Address says where a node listens for links.
type Address struct {
	Identity
	Rack string // servers only
	Addr string // host:port
	// MachineName is the same for the servers of one machine, or empty. Count by Machine.
	MachineName string `cbor:",omitempty" json:",omitempty"`
}

// Node is the log's record of a server or gateway.
type Node struct {
	Address
	ID NodeID
	// Joined is the epoch at which the node's running process joined. The log
	// takes a server's requests only from that process.
	Joined Epoch
	// Boot is that process.
	Boot Nonce
	// OtherDisk is the epoch of a server's last Join on a disk that had missed its previous start, or zero.
	OtherDisk Epoch `cbor:",omitempty"`
	// Down is set while a committed verdict says that nobody reaches the node.
	Down bool
	// Slow is set while a committed verdict says that the server is far slower than its partners.
	Slow bool `cbor:",omitempty"`
	// Failed is set from a server's report that its disk has stopped, until it next joins.
	Failed bool
	// Diskless, from level 9, is set while the server's disk has Failed or an operator has declared it lost. Only a Delta has it.
	Diskless bool `cbor:",omitempty" json:",omitempty"`
	// MayBeAhead is set from a gap in the epochs until the server has been heard, or an operator has given it up.
	// Meanwhile it may have writes from a lost end of the log.
	MayBeAhead bool `cbor:",omitempty" json:",omitempty"`
	// Fenced is the epoch that fenced this gateway, or zero. Servers refuse a
	// fenced gateway, and it hands its clients' requests to another.
	Fenced Epoch
	// Draining is set by an operator: a server gives up its units, and a
	// gateway fails its health check and takes no new clients.
	Draining bool
	// Portal, from level 8, is the address at which iSCSI initiators reach a gateway, if it has stated one. Other gateways send theirs there.
	Portal string `cbor:",omitempty" json:",omitempty"`
	// Avoid lists the servers that this gateway must reach by a detour.
	Avoid []NodeID
	// Removed nodes keep their ID and take no further part.
	Removed bool
}

// MayHaveBrought reports whether a copy with this head may have come on another of the server's disks.
func (n *Node) MayHaveBrought(h Head) bool { return h != Head{} && h.Epoch < n.OtherDisk }
