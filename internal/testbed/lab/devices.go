package lab

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// One core at a time delivers a shaped device's packets, and manages 70,000 to 110,000 a second. A hundred servers send more,
// and would all lose packets at once. So classesPerDevice share an ifb device. Only a small lab has its receivers' on lo itself.
const classesPerDevice = 12

// devices are those that have the shaper's classes.
type devices struct {
	lo      int // an index, as are ifbs
	ifbs    map[string]int
	crowded bool
}

// side is one of the two places where a packet is shaped.
type side struct {
	name   string
	way    Way
	offset int32 // of the address that chooses its class
	// hook is where on lo it is redirected, by a hash table of addresses.
	hook, table uint32
}

const sourceOffset, destinationOffset = 12, 16

var sides = []side{
	{"receivers", Receiving, destinationOffset, netlink.HANDLE_MIN_EGRESS, 1 << 20},
	{"senders", Sending, sourceOffset, netlink.HANDLE_MIN_INGRESS, 2 << 20},
}

func rootQdisc(link int) netlink.Qdisc {
	return netlink.NewHtb(netlink.QdiscAttrs{LinkIndex: link, Handle: shaperRoot, Parent: netlink.HANDLE_ROOT})
}

func (d *devices) hooks() netlink.Qdisc {
	return &netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: d.lo, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_CLSACT}}
}

func (d *devices) filterAt(at side, handle uint32) netlink.FilterAttrs {
	return netlink.FilterAttrs{LinkIndex: d.lo, Parent: at.hook, Handle: handle, Priority: 1, Protocol: unix.ETH_P_IP}
}

func (d *devices) install(crowded bool) error {
	lo, err := netlink.LinkByName("lo")
	if err != nil {
		return err
	}
	*d = devices{lo: lo.Attrs().Index, ifbs: map[string]int{}, crowded: crowded}
	err = netlink.QdiscAdd(d.hooks())
	for _, at := range sides {
		byLastByte := &netlink.TcU32Sel{Hmask: 0xff, Hoff: int16(at.offset), Keys: make([]netlink.TcU32Key, 1)}
		err = errors.Join(err,
			netlink.FilterAdd(&netlink.U32{FilterAttrs: d.filterAt(at, at.table), Divisor: 256}),
			netlink.FilterAdd(&netlink.U32{FilterAttrs: d.filterAt(at, 0), Link: at.table, Sel: byLastByte}))
	}
	if crowded {
		return err
	}
	return errors.Join(err, netlink.QdiscAdd(rootQdisc(d.lo)))
}

// uninstall removes whatever part of the shaping exists.
func (d *devices) uninstall() {
	_ = netlink.QdiscDel(d.hooks())
	_ = netlink.QdiscDel(rootQdisc(d.lo))
	for _, index := range d.ifbs {
		_ = netlink.LinkDel(&netlink.Ifb{LinkAttrs: netlink.LinkAttrs{Index: index}})
	}
}

// of returns the device for a class, which it makes if need be.
func (d *devices) of(at side, class uint16) (int, error) {
	if at.way == Receiving && !d.crowded {
		return d.lo, nil
	}
	name := at.name
	if class > classesPerDevice {
		name += fmt.Sprint((class - 1) / classesPerDevice)
	}
	if index, made := d.ifbs[name]; made {
		return index, nil
	}
	ifb := &netlink.Ifb{LinkAttrs: netlink.LinkAttrs{Name: name, TxQLen: shapedQueue}}
	if err := netlink.LinkAdd(ifb); err != nil {
		return 0, err
	}
	d.ifbs[name] = ifb.Index
	return ifb.Index, errors.Join(netlink.LinkSetUp(ifb), netlink.QdiscAdd(rootQdisc(ifb.Index)))
}

// redirect has an address's packets cross a device.
func (d *devices) redirect(at side, ip netip.Addr, device int) error {
	if device == d.lo {
		return nil
	}
	const bucketShift = 12
	return netlink.FilterAdd(&netlink.U32{
		FilterAttrs: d.filterAt(at, 0),
		Hash:        at.table | uint32(ip.As4()[3])<<bucketShift,
		Sel:         &netlink.TcU32Sel{Flags: netlink.TC_U32_TERMINAL, Keys: []netlink.TcU32Key{addressAt(at.offset, ip)}},
		Actions:     []netlink.Action{netlink.NewMirredAction(device)},
	})
}
