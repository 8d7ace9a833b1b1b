package scsi

import (
	"cmp"
	"math"

	"causeway/internal/frontend"
)

// protection is the field of a CDB's second byte that asks for protection information, which this disk has none of.
const protection = 0xe0

// sectorsOf returns a command's first sector and count. Their places follow from the CDB's length, and that from its group.
func sectorsOf(cdb *CDB) (first, count uint64) {
	switch cdb[0] >> 5 {
	case 0:
		return uint64(order.Uint32(cdb[:]) & 0x1fffff), cmp.Or(uint64(cdb[4]), 256)
	case 1, 2:
		return uint64(order.Uint32(cdb[2:])), uint64(order.Uint16(cdb[7:]))
	case 5:
		return uint64(order.Uint32(cdb[2:])), uint64(order.Uint32(cdb[6:]))
	}
	return order.Uint64(cdb[2:]), uint64(order.Uint32(cdb[10:]))
}

// locate returns some sectors' bytes, if they are on the disk. The count has at most 32 bits.
func (d *Disk) locate(first, count uint64) (_ Range, ok bool) {
	ok = first <= d.sectors() && d.info.Holds(first*SectorSize, count*SectorSize)
	return Range{int64(first * SectorSize), int64(count * SectorSize)}, ok
}

// transfer checks a command that acts on a range. DPO and FUA change nothing, since every write is durable.
func (d *Disk) transfer(action Action, cdb *CDB) Command {
	where, onDisk := d.locate(sectorsOf(cdb))
	switch {
	case cdb[1]&protection != 0:
		return refuse(InvalidField)
	case action.Writes() && d.info.ReadOnly:
		return refuse(WriteProtected)
	case !onDisk:
		return refuse(OutOfRange)
	case where.Length > MaxTransfer:
		return refuse(InvalidField)
	case where.Length == 0:
		return Command{}
	}
	return Command{Action: action, Range: where}
}

func (d *Disk) read(cdb *CDB) Command {
	c := d.transfer(Read, cdb)
	c.Gives = c.Length
	return c
}

func (d *Disk) write(cdb *CDB) Command {
	c := d.transfer(Write, cdb)
	c.Takes = c.Length
	return c
}

func (d *Disk) verify(cdb *CDB) Command {
	const compareAll, compareWithOneSector = 0x02, 0x04
	if cdb[1]&compareWithOneSector != 0 {
		return refuse(InvalidField)
	}
	c := d.transfer(Verify, cdb)
	if cdb[1]&compareAll != 0 {
		c.Takes = c.Length
	}
	return c
}

// checkRange serves the commands for a cache, of which the disk has none.
func (d *Disk) checkRange(cdb *CDB) Command {
	first, count := sectorsOf(cdb)
	if _, onDisk := d.locate(first, max(count, 1)); !onDisk {
		return refuse(OutOfRange)
	}
	return Command{}
}

func (d *Disk) writeSame(cdb *CDB) Command {
	const mayUnmap, writeSame16 = 0x08, 0x93
	var zeros byte // the bit that stands for a sector of those
	if cdb[0] == writeSame16 {
		zeros = 0x01
	}
	action := Fill
	if cdb[1]&mayUnmap != 0 {
		action = FillOrUnmap
	}
	c := d.transfer(action, cdb)
	switch {
	case c.Sense != 0:
		return c
	case c.Length == 0, cdb[1]&^(mayUnmap|zeros) != 0: // "to the end", or an anchor
		return refuse(InvalidField)
	case cdb[1]&zeros == 0:
		c.Takes = SectorSize
	}
	return c
}

const unmapHeaderSize, unmapRangeSize = 8, 16

func (d *Disk) unmap(cdb *CDB) Command {
	const anchor = 0x01
	length := int64(order.Uint16(cdb[7:]))
	switch {
	case cdb[1]&anchor != 0:
		return refuse(InvalidField)
	case d.info.ReadOnly:
		return refuse(WriteProtected)
	case length == 0:
		return Command{}
	case length < unmapHeaderSize:
		return refuse(BadListLength)
	}
	return Command{Action: Unmap, Takes: length}
}

// MostUnmapRanges returns how many ranges an Unmap can come to.
func (c *Command) MostUnmapRanges() int64 { return min(c.Takes/unmapRangeSize, maxUnmapRanges) }

func (d *Disk) maxUnmapSectors() uint64 {
	const most = 512 << 20 // libiscsi takes more for a mistake
	return uint64(min(cmp.Or(MaxUnmapStretches*d.info.Stretch, most), most) / SectorSize)
}

// UnmapRanges checks an Unmap's list, and returns the ranges that are not empty.
func (d *Disk) UnmapRanges(list []byte) (ranges []Range, _ Sense) {
	stated := int(order.Uint16(list[2:]))
	list = list[unmapHeaderSize:min(unmapHeaderSize+stated, len(list))]
	if len(list)/unmapRangeSize > maxUnmapRanges {
		return nil, InvalidListField
	}
	for total := uint64(0); len(list) >= unmapRangeSize; list = list[unmapRangeSize:] {
		count := uint64(order.Uint32(list[8:]))
		where, onDisk := d.locate(order.Uint64(list), count)
		total += count
		switch {
		case !onDisk:
			return nil, OutOfRange
		case total > d.maxUnmapSectors():
			return nil, InvalidListField
		case count > 0:
			ranges = append(ranges, where)
		}
	}
	return ranges, 0
}

const maxExtents, provisioningHeaderSize, extentSize = 256, 8, 16

func (d *Disk) getLBAStatus(cdb *CDB) Command {
	first, allocated := sectorsOf(cdb)
	if first >= d.sectors() {
		return refuse(OutOfRange)
	}
	where, _ := d.locate(first, min(d.sectors()-first, math.MaxInt32))
	return Command{Action: Map, Range: where, Gives: min(int64(allocated), provisioningHeaderSize+maxExtents*extentSize)}
}

// Provisioning returns a Map's data.
func (c *Command) Provisioning(extents []frontend.Extent) []byte {
	const deallocated = 1
	data, at := make([]byte, provisioningHeaderSize), c.Offset
	room := max((c.Gives-provisioningHeaderSize)/extentSize, 1)
	for _, e := range frontend.MergeExtents(extents, c.Length, int(room)) {
		var entry [extentSize]byte
		order.PutUint64(entry[:], uint64(at/SectorSize))
		order.PutUint32(entry[8:], uint32(e.Length/SectorSize))
		if e.Hole {
			entry[12] = deallocated
		}
		data, at = append(data, entry[:]...), at+e.Length
	}
	order.PutUint32(data, uint32(len(data)-4))
	return data[:min(int64(len(data)), c.Gives)]
}
