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
)

// Way says which of a node's traffic a cap holds for.
type Way int

// The ways.
const (
	EachWay Way = iota
	Sending
	Receiving
)

// shaper caps machines' bandwidth. A packet crosses two htb queueing disciplines: as it leaves
// lo, the class of its receiver; and as it arrives, that of its sender. They exist only while some
// node is capped. Its methods run in the namespace.
type shaper struct {
	// crowded is set for a lab with more packets than one core can deliver. See devices.
	crowded bool
	classes map[string]uint16
	limits  map[string]limit
	// filtered has the addresses whose packets go to their machine's class.
	filtered map[netip.Addr]bool
	devices  devices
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
		s.classes, s.limits, s.filtered = map[string]uint16{}, map[string]limit{}, map[netip.Addr]bool{}
		err = s.devices.install(s.crowded)
	}
	for machine, ips := range ports {
		if err == nil && (rate != 0 || s.limits[machine].rate != 0) {
			err = s.cap(machine, ips, to)
		}
	}
	if s.limits != nil && len(s.limits) == 0 {
		s.devices.uninstall()
		*s = shaper{}
	}
	if err != nil {
		return fmt.Errorf("the kernel refused the lab's traffic shaping (%w): it needs the sch_htb, sch_ingress, cls_u32, act_mirred and ifb modules", err)
	}
	return nil
}

// cap changes a machine's classes in place, so that no waiting packet is lost.
func (s *shaper) cap(machine string, ips []netip.Addr, to limit) error {
	number, known := s.classes[machine]
	if !known {
		number = uint16(len(s.classes) + 1)
		s.classes[machine] = number
	}
	var err error
	for _, at := range sides {
		link, failed := s.devices.of(at, number)
		if failed != nil {
			return failed
		}
		rate := to.rate
		if rate == 0 || to.way != EachWay && to.way != at.way {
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
			err = errors.Join(err, addFilter(link, portPriority, class, addressAt(at.offset, ip)), s.devices.redirect(at, ip, link))
			for _, other := range ips[:i] {
				err = errors.Join(err,
					addFilter(link, localPriority, shaperRoot, addressAt(sourceOffset, ip), addressAt(destinationOffset, other)),
					addFilter(link, localPriority, shaperRoot, addressAt(sourceOffset, other), addressAt(destinationOffset, ip)))
			}
		}
	}
	for _, ip := range ips {
		s.filtered[ip] = true
	}
	if to.rate == 0 {
		delete(s.limits, machine)
	} else if err == nil {
		s.limits[machine] = to
	}
	return err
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
