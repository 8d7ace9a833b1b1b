package cluster

// VerdictKind is the shape of a fault.
type VerdictKind string

// The verdicts.
const (
	VerdictLink      VerdictKind = "link"
	VerdictServer    VerdictKind = "server"
	VerdictGateway   VerdictKind = "gateway"
	VerdictAmbiguous VerdictKind = "ambiguous"
	VerdictDown      VerdictKind = "down"
	VerdictSlow      VerdictKind = "slow"
)

// Verdict is a settled judgement of one fault. The IDs are sorted. A server
// verdict names one server and the gateways that miss it, a gateway verdict
// the reverse, a down verdict one node, and a slow verdict one server.
type Verdict struct {
	Kind     VerdictKind
	Servers  []NodeID
	Gateways []NodeID
	Rack     string // set if one rack explains an ambiguous pattern
}
