package lab

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// minRate carries one largest packet a second.
	minRate = 64 << 10
	// noCap, in bytes a second, is the most that htb's 32-bit rate holds, and more than a node can send.
	noCap = 4e9
	// shapedQueue is how many packets may wait for one node in one direction.
	shapedQueue = 1000
	// sendersPerLink machines share an ifb device, which delivers its packets on one core: about 70,000 a second.
	sendersPerLink = 12
)

// Way says which of a node's traffic a cap holds for.
type Way int

// The ways.
const (
	EachWay Way = iota
	Sending
	Receiving
)

// shaper caps machines' bandwidth. A packet crosses two htb queueing disciplines:
// on lo, the class of its receiver; then, redirected to an ifb device, that of
// its sender. Both exist only while some node is capped, since the first is one
// lock for all of the lab's traffic. Its methods run in the namespace.
type shaper struct {
	classes map[string]uint16
	limits  map[string]limit
	// filtered has the addresses whose packets go to their machine's class.
	filtered map[netip.Addr]bool
	lo       netlink.Link
	senders  map[string]netlink.Link // by name
}

// limit is a cap in bytes a second, or zero for none.
type limit struct {
	rate int64
	way  Way
}

var shaperRoot = netlink.MakeHandle(1, 0)

func (s *shaper) set(ports map[string][]netip.Addr, to limit) error {
	rate := to.rate
	if rate != 0 && (rate < minRate || rate > noCap) {
		return fmt.Errorf("the lab cannot hold a node to %d bytes a second: give 64KiB/s to 4GB/s, or off", rate)
	}
	var err error
	if s.limits == nil && rate != 0 {
		err = s.install()
	}
	for machine, ips := range ports {
		if err == nil && (rate != 0 || s.limits[machine].rate != 0) {
			err = s.cap(machine, ips, to)
		}
	}
	if s.limits != nil && len(s.limits) == 0 {
		s.uninstall()
	}
	if err != nil {
		return fmt.Errorf("the kernel refused the lab's traffic shaping (%w): it needs the sch_htb, sch_ingress, cls_u32, act_mirred and ifb modules", err)
	}
	return nil
}

func rootQdisc(link netlink.Link) netlink.Qdisc {
	return netlink.NewHtb(netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Handle: shaperRoot, Parent: netlink.HANDLE_ROOT})
}

func ingressQdisc(lo netlink.Link) netlink.Qdisc {
	return &netlink.Ingress{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: lo.Attrs().Index, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_INGRESS}}
}

func (s *shaper) install() (err error) {
	s.lo, err = netlink.LinkByName("lo")
	if err != nil {
		return err
	}
	s.classes, s.limits, s.filtered = map[string]uint16{}, map[string]limit{}, map[netip.Addr]bool{}
	s.senders = map[string]netlink.Link{}
	return errors.Join(netlink.QdiscAdd(rootQdisc(s.lo)), netlink.QdiscAdd(ingressQdisc(s.lo)))
}

// senderLink returns the device that has a sender's class.
func (s *shaper) senderLink(class uint16) (netlink.Link, error) {
	name := "senders"
	if class > sendersPerLink {
		name += fmt.Sprint((class - 1) / sendersPerLink)
	}
	if s.senders[name] != nil {
		return s.senders[name], nil
	}
	ifb := &netlink.Ifb{LinkAttrs: netlink.LinkAttrs{Name: name, TxQLen: shapedQueue}}
	if err := netlink.LinkAdd(ifb); err != nil {
		return nil, err
	}
	s.senders[name] = ifb
	return ifb, errors.Join(netlink.LinkSetUp(ifb), netlink.QdiscAdd(rootQdisc(ifb)))
}

// uninstall removes whatever part of the shaping exists.
func (s *shaper) uninstall() {
	_ = netlink.QdiscDel(ingressQdisc(s.lo))
	_ = netlink.QdiscDel(rootQdisc(s.lo))
	for _, ifb := range s.senders {
		_ = netlink.LinkDel(ifb)
	}
	*s = shaper{}
}

// cap changes a machine's classes in place, so that no waiting packet is lost.
func (s *shaper) cap(machine string, ips []netip.Addr, to limit) error {
	number, known := s.classes[machine]
	if !known {
		number = uint16(len(s.classes) + 1)
		s.classes[machine] = number
	}
	ifb, err := s.senderLink(number)
	if err != nil {
		return err
	}
	const sourceOffset, destinationOffset = 12, 16
	for link, offset := range map[int]int32{s.lo.Attrs().Index: destinationOffset, ifb.Attrs().Index: sourceOffset} {
		rate := to.rate
		if rate == 0 || to.way == Sending && offset != sourceOffset || to.way == Receiving && offset != destinationOffset {
			rate = noCap
		}
		class, burst := netlink.MakeHandle(1, number), uint32(max(2*loopbackMTU, rate/500))
		err = errors.Join(err, netlink.ClassReplace(netlink.NewHtbClass(
			netlink.ClassAttrs{LinkIndex: link, Parent: shaperRoot, Handle: class},
			netlink.HtbClassAttrs{Rate: uint64(rate) * 8, Buffer: burst, Cbuffer: burst, Quantum: loopbackMTU})))
		for i, ip := range ips {
			if s.filtered[ip] {
				continue
			}
			err = errors.Join(err, addFilter(link, portPriority, class, addressAt(offset, ip)))
			for _, other := range ips[:i] {
				err = errors.Join(err,
					addFilter(link, localPriority, shaperRoot, addressAt(sourceOffset, ip), addressAt(destinationOffset, other)),
					addFilter(link, localPriority, shaperRoot, addressAt(sourceOffset, other), addressAt(destinationOffset, ip)))
			}
		}
	}
	for _, ip := range ips {
		if !s.filtered[ip] {
			err = errors.Join(err, s.redirect(addressAt(sourceOffset, ip), ifb))
		}
		s.filtered[ip] = true
	}
	if to.rate == 0 {
		delete(s.limits, machine)
	} else if err == nil {
		s.limits[machine] = to
	}
	return err
}

func (s *shaper) redirect(packets netlink.TcU32Key, to netlink.Link) error {
	parent := ingressQdisc(s.lo).Attrs().Handle
	return netlink.FilterAdd(&netlink.U32{
		FilterAttrs: netlink.FilterAttrs{LinkIndex: s.lo.Attrs().Index, Parent: parent, Priority: 1, Protocol: unix.ETH_P_IP},
		Sel:         &netlink.TcU32Sel{Flags: netlink.TC_U32_TERMINAL, Keys: []netlink.TcU32Key{packets}},
		Actions:     []netlink.Action{netlink.NewMirredAction(to.Attrs().Index)},
	})
}

// Packets between one machine's servers do not cross its port. They are matched first, and sent to the root, which is not shaped.
const localPriority, portPriority = 1, 2

func addFilter(link int, priority uint16, class uint32, keys ...netlink.TcU32Key) error {
	return netlink.FilterAdd(&netlink.U32{
		FilterAttrs: netlink.FilterAttrs{LinkIndex: link, Parent: shaperRoot, Priority: priority, Protocol: unix.ETH_P_IP},
		ClassId:     class,
		Sel:         &netlink.TcU32Sel{Flags: netlink.TC_U32_TERMINAL, Keys: keys},
	})
}

func addressAt(offset int32, ip netip.Addr) netlink.TcU32Key {
	return netlink.TcU32Key{Mask: ^uint32(0), Val: binary.BigEndian.Uint32(ip.AsSlice()), Off: offset}
}
