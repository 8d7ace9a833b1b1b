package lab

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

const (
	// linksPerMessage keeps a set's elements within a netlink attribute's 64
	// KiB, and linksPerBatch a transaction within the default socket buffer.
	linksPerMessage = 1000
	linksPerBatch   = 6 * linksPerMessage
	lossScale       = 1_000_000
)

// flow is a one-way link: the source and destination as they lie in an IPv4 header.
type flow [8]byte

// filter is one nftables table that applies one fault to a set of flows. It
// drops in the input hook, because the output hook would tell the sender. The
// lab touches only tables that it made, so other people's rules are safe.
type filter struct {
	table *nftables.Table
	chain *nftables.Chain
	set   *nftables.Set
}

// loadFilter makes a table that holds the flows and has no rules yet. A large
// set takes several transactions, but nothing is dropped until switchTo.
func loadFilter(conn *nftables.Conn, serial int, flows map[flow]bool) (*filter, error) {
	f := &filter{table: conn.AddTable(&nftables.Table{Name: fmt.Sprint("causeway_lab_", serial), Family: nftables.TableFamilyIPv4})}
	f.chain = conn.AddChain(&nftables.Chain{Name: "cut", Table: f.table, Type: nftables.ChainTypeFilter,
		Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPriorityFilter})
	f.set = &nftables.Set{Name: "links", Table: f.table, KeyType: nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeIPAddr)}
	if err := conn.AddSet(f.set, nil); err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(slices.Collect(maps.Keys(flows)), linksPerBatch) {
		for message := range slices.Chunk(batch, linksPerMessage) {
			elements := make([]nftables.SetElement, len(message))
			for i := range message {
				elements[i].Key = message[i][:]
			}
			if err := conn.SetAddElements(f.set, elements); err != nil {
				return nil, err
			}
		}
		if err := conn.Flush(); err != nil {
			return nil, err
		}
	}
	return f, nil
}

// switchTo queues the change that turns the fault on or off.
func (f *filter) switchTo(conn *nftables.Conn, fault Fault, on bool) {
	conn.FlushChain(f.chain)
	if on {
		conn.AddRule(&nftables.Rule{Table: f.table, Chain: f.chain, Exprs: f.rule(fault)})
	}
}

// remove queues the table's removal. Adding it first makes that succeed even if someone flushed the ruleset.
func (f *filter) remove(conn *nftables.Conn) { conn.DelTable(conn.AddTable(f.table)) }

func (f *filter) rule(fault Fault) []expr.Any {
	const first, second = unix.NFT_REG32_00, unix.NFT_REG32_01
	compare := func(op expr.CmpOp, n uint32) []expr.Any { // the kernel compares bytes, so in network order
		return []expr.Any{
			&expr.Byteorder{SourceRegister: first, DestRegister: first, Op: expr.ByteorderHton, Len: 4, Size: 4},
			&expr.Cmp{Op: op, Register: first, Data: binary.BigEndian.AppendUint32(nil, n)},
		}
	}
	rule := []expr.Any{
		&expr.Payload{DestRegister: first, Base: expr.PayloadBaseNetworkHeader, Offset: 12, Len: 4},
		&expr.Payload{DestRegister: second, Base: expr.PayloadBaseNetworkHeader, Offset: 16, Len: 4},
		&expr.Lookup{SourceRegister: first, SetName: f.set.Name, SetID: f.set.ID},
	}
	if fault.MinBytes > 0 {
		rule = append(rule, &expr.Meta{Key: expr.MetaKeyLEN, Register: first})
		rule = append(rule, compare(expr.CmpOpGt, uint32(fault.MinBytes))...)
	}
	if fault.Loss > 0 {
		rule = append(rule, &expr.Numgen{Register: first, Type: unix.NFT_NG_RANDOM, Modulus: lossScale})
		rule = append(rule, compare(expr.CmpOpLt, uint32(math.Ceil(fault.Loss/100*lossScale)))...)
	}
	if !fault.Reject {
		return append(rule, &expr.Verdict{Kind: expr.VerdictDrop})
	}
	// A reset must pass, or the cut's other direction would swallow its own answer.
	const flagsOffset, reset = 13, 0x04
	return append(rule,
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: first},
		&expr.Cmp{Op: expr.CmpOpEq, Register: first, Data: []byte{unix.IPPROTO_TCP}},
		&expr.Payload{DestRegister: first, Base: expr.PayloadBaseTransportHeader, Offset: flagsOffset, Len: 1},
		&expr.Bitwise{SourceRegister: first, DestRegister: first, Len: 1, Mask: []byte{reset}, Xor: []byte{0}},
		&expr.Cmp{Op: expr.CmpOpEq, Register: first, Data: []byte{0}},
		&expr.Reject{Type: unix.NFT_REJECT_TCP_RST})
}
