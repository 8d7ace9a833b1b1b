package scsi

import (
	"fmt"
	"math"
	"slices"

	"causeway/internal/frontend"
)

// These commands describe the disk.

const (
	vendor, product, revision = "CAUSEWAY", "Volume          ", "1   "

	sectorsInBlock    = frontend.BlockSize / SectorSize
	sectorsInBlockLog = 3
	// optimalTransfer is long enough to cost little for each byte, and short enough for several to be under way.
	optimalTransfer = 1 << 20
	// unmapGranularity, in sectors, must come to less than 4 KiB. From there up QEMU remembers the holes that it is told of, and
	// serves them as zeros without asking, even where a write has since landed. Linux rounds it up to the physical block.
	unmapGranularity = 1
)

func (d *Disk) requestSense(cdb *CDB) Command {
	const descriptorFormat = 0x01
	if cdb[1]&descriptorFormat != 0 {
		return refuse(InvalidField)
	}
	return give(d.attention().Append(nil), uint32(cdb[4]))
}

func reportLUNs(_ *Disk, cdb *CDB) Command {
	const ordinary, wellKnown, all = 0, 1, 2
	switch cdb[2] {
	case ordinary, all:
		return give([]byte{3: 8, 15: 0}, order.Uint32(cdb[6:]))
	case wellKnown:
		return give(make([]byte, 8), order.Uint32(cdb[6:]))
	}
	return refuse(InvalidField)
}

func (d *Disk) readCapacity10(*CDB) Command {
	last := uint32(min(d.sectors()-1, math.MaxUint32))
	return give(order.AppendUint32(order.AppendUint32(nil, last), SectorSize), 8)
}

func (d *Disk) readCapacity16(cdb *CDB) Command {
	const thin, holesReadAsZeros = 0x80, 0x40
	data := []byte{13: sectorsInBlockLog, 14: thin | holesReadAsZeros, 31: 0}
	order.PutUint64(data, d.sectors()-1)
	order.PutUint32(data[8:], SectorSize)
	return give(data, order.Uint32(cdb[10:]))
}

func (d *Disk) inquiry(cdb *CDB) Command {
	const vitalProductData = 0x01
	page, allocated := cdb[2], uint32(order.Uint16(cdb[3:]))
	if cdb[1] == 0 && page == 0 {
		return give(standardInquiry(), allocated)
	}
	body := d.vitalPage(page)
	if cdb[1] != vitalProductData || body == nil {
		return refuse(InvalidField)
	}
	return give(append(order.AppendUint16([]byte{0, page}, uint16(len(body))), body...), allocated)
}

func standardInquiry() []byte {
	const size, spc4, hierarchicalLUNs, format, queuing = 96, 6, 0x10, 2, 0x02
	data := []byte{2: spc4, 3: hierarchicalLUNs | format, 4: size - 5, 7: queuing, size - 1: 0}
	copy(data[8:], vendor+product+revision)
	copy(data[58:], "\x00\xa0"+"\x09\x60"+"\x04\x60"+"\x04\xc0") // SAM-5, iSCSI, SPC-4 and SBC-3
	return data
}

// vitalPage returns a page without its header, or nil.
func (d *Disk) vitalPage(page byte) []byte {
	const supported, serialNumber, identification, limits, characteristics, provisioning = 0x00, 0x80, 0x83, 0xb0, 0xb1, 0xb2
	const locallyAssigned = 3 << 60
	naa := locallyAssigned | d.info.Serial>>4
	serial := fmt.Sprintf("%016x", naa)
	switch page {
	case supported:
		return []byte{supported, serialNumber, identification, limits, characteristics, provisioning}
	case serialNumber:
		return []byte(serial)
	case identification:
		const binary, ascii, typeVendor, typeNAA = 1, 2, 1, 3
		byVendor := append([]byte{ascii, typeVendor, 0, byte(len(vendor + serial))}, vendor+serial...)
		return slices.Concat(order.AppendUint64([]byte{binary, typeNAA, 0, 8}, naa), byVendor)
	case limits:
		return d.blockLimits()[4:]
	case characteristics:
		return []byte{1: 1, 59: 0} // it does not rotate
	case provisioning:
		const unmap, writeSame16, writeSame10, holesReadAsZeros, thin = 0x80, 0x40, 0x20, 0x04, 2
		return []byte{0, unmap | writeSame16 | writeSame10 | holesReadAsZeros, thin, 0}
	}
	return nil
}

// blockLimits has room for the page's header, so that its offsets are the standard's.
func (d *Disk) blockLimits() []byte {
	const writeSameNeedsLength, alignmentValid = 0x01, 0x80
	data := []byte{4: writeSameNeedsLength, 7: sectorsInBlock, 32: alignmentValid, 63: 0}
	order.PutUint32(data[8:], MaxTransfer/SectorSize)
	order.PutUint32(data[12:], optimalTransfer/SectorSize)
	order.PutUint32(data[20:], uint32(d.maxUnmapSectors()))
	order.PutUint32(data[24:], maxUnmapRanges)
	order.PutUint32(data[28:], unmapGranularity)
	order.PutUint64(data[36:], MaxTransfer/SectorSize) // of WRITE SAME
	return data
}

// modePages can be neither changed nor saved.
var modePages = [][]byte{
	{0x01, 10, 11: 0}, // error recovery
	{0x08, 18, 19: 0}, // caching: there is no write cache
	// Control: each initiator has its own task set, simple commands are reordered, and BUSY may last without limit.
	{0x0a, 10, 2: 0x20, 3: 0x10, 8: 0xff, 9: 0xff, 11: 0},
	{0x1c, 10, 2: 0x08, 11: 0}, // informational exceptions are off
}

func (d *Disk) modeSense(cdb *CDB) Command {
	const changeable, saved, allPages, allSubpages = 1, 3, 0x3f, 0xff
	control, wanted, subpage := cdb[2]>>6, cdb[2]&allPages, cdb[3]
	var pages []byte
	for _, page := range modePages {
		if wanted == page[0] || wanted == allPages {
			pages = append(pages, page...)
			if control == changeable {
				clear(pages[len(pages)-len(page)+2:])
			}
		}
	}
	switch {
	case control == saved:
		return refuse(SavingNotSupported)
	case pages == nil, subpage != 0 && subpage != allSubpages:
		return refuse(InvalidField)
	}

	const noDescriptor, writeProtected, takesDPOAndFUA, modeSense6 = 0x08, 0x80, 0x10, 0x1a
	var descriptor []byte
	if cdb[1]&noDescriptor == 0 {
		descriptor = order.AppendUint32(order.AppendUint32(nil, uint32(min(d.sectors(), math.MaxUint32))), SectorSize)
	}
	flags := byte(takesDPOAndFUA)
	if d.info.ReadOnly {
		flags |= writeProtected
	}
	body, described := slices.Concat(descriptor, pages), byte(len(descriptor))
	if cdb[0] == modeSense6 {
		return give(append([]byte{byte(3 + len(body)), 0, flags, described}, body...), uint32(cdb[4]))
	}
	return give(append([]byte{1: byte(6 + len(body)), 3: flags, 7: described}, body...), uint32(order.Uint16(cdb[7:])))
}
