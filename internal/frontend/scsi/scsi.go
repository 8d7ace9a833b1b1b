// Package scsi is a disk's command set, from SPC-4 and SBC-3. It turns a command
// block into an answer, or into work for an export. It does no I/O, and knows no transport.
package scsi

import (
	"encoding/binary"

	"causeway/internal/frontend"
)

const (
	// SectorSize is the logical block. The physical one is frontend.BlockSize.
	SectorSize = 512
	// MaxTransfer is the most that one command reads, writes, verifies or fills.
	MaxTransfer = 4 << 20

	// One UNMAP has at most so many ranges, which add up to at most so many of the export's stretches.
	maxUnmapRanges, MaxUnmapStretches = 256, 256
)

var order = binary.BigEndian

// Status ends a command.
type Status uint8

// The statuses that this disk gives. Initiators repeat a command after the last two.
const (
	Good           Status = 0x00
	CheckCondition Status = 0x02
	Busy           Status = 0x08
)

// Sense is a sense key, an additional sense code and its qualifier, a byte each. Zero is no error.
type Sense uint32

// The reasons for a CheckCondition.
const (
	WriteError         Sense = 0x03_0c_00
	UnrecoveredRead    Sense = 0x03_11_00
	InvalidTransfer    Sense = 0x05_0e_03 // the transport's length or direction does not fit the command
	BadListLength      Sense = 0x05_1a_00
	InvalidOpcode      Sense = 0x05_20_00
	NoAccess           Sense = 0x05_20_02
	OutOfRange         Sense = 0x05_21_00
	InvalidField       Sense = 0x05_24_00
	NoSuchUnit         Sense = 0x05_25_00
	InvalidListField   Sense = 0x05_26_00
	SavingNotSupported Sense = 0x05_39_00
	WasReset           Sense = 0x06_29_03
	CapacityChanged    Sense = 0x06_2a_09
	WriteProtected     Sense = 0x07_27_00
	NoSpace            Sense = 0x07_27_07
	DataLost           Sense = 0x0b_47_05 // "protocol service CRC error"
	Miscompare         Sense = 0x0e_1d_00
)

// SenseSize is the length of sense data in the fixed format.
const SenseSize = 18

// Append adds sense data.
func (s Sense) Append(b []byte) []byte {
	data := [SenseSize]byte{0: 0x70, 2: byte(s >> 16), 7: SenseSize - 8, 12: byte(s >> 8), 13: byte(s)}
	return append(b, data[:]...)
}

// Outcome translates an export's result.
func Outcome(result frontend.Result, writes bool) (Status, Sense) {
	switch {
	case result == frontend.OK:
		return Good, 0
	case result == frontend.Unavailable, result == frontend.Unsent:
		return Busy, 0
	case result == frontend.NoSpace:
		return CheckCondition, NoSpace
	case result == frontend.Denied && writes:
		return CheckCondition, WriteProtected
	case result == frontend.Denied:
		return CheckCondition, NoAccess
	case writes:
		return CheckCondition, WriteError
	}
	return CheckCondition, UnrecoveredRead
}

// Action is what a command needs of the export.
type Action uint8

// The actions.
const (
	// Answer needs nothing: the command has its Sense or its Data.
	Answer Action = iota
	Read
	Write
	// Verify reads. If the command takes data, it compares the two.
	Verify
	// Fill writes one sector all over its range, or zeros if it takes none. FillOrUnmap makes a hole instead, if that sector is all zeros.
	Fill
	FillOrUnmap
	// Unmap takes a list for Disk.UnmapRanges.
	Unmap
	// Map returns Command.Provisioning.
	Map
)

// Writes reports whether the action changes the disk.
func (a Action) Writes() bool { return a == Write || a == Fill || a == FillOrUnmap || a == Unmap }

// Range is some of a disk's bytes.
type Range struct{ Offset, Length int64 }

// Command is a command block that has been checked. Its range lies within the disk.
type Command struct {
	Action Action
	Range
	// Takes is how many bytes the initiator is to send, and Gives the most that it is sent.
	Takes, Gives int64
	Sense        Sense
	Data         []byte
}

func refuse(why Sense) Command { return Command{Sense: why} }

// give answers with as much data as the initiator has allocated.
func give(data []byte, allocated uint32) Command {
	data = data[:min(int64(len(data)), int64(allocated))]
	return Command{Data: data, Gives: int64(len(data))}
}

// CDB is a command descriptor block, padded to the longest that this disk takes.
type CDB [16]byte

// Disk is logical unit 0, as one initiator sees it. It is for one goroutine at a time.
type Disk struct {
	info           frontend.Info
	reset, resized bool // what the initiator has yet to be told
}

// NewDisk describes an export.
func NewDisk(info frontend.Info) *Disk { return &Disk{info: info} }

// Grow takes the export's present size. The next command is told of a change.
func (d *Disk) Grow(size int64) {
	if size > d.info.Size {
		d.info.Size, d.resized = size, true
	}
}

// Reset has the next command told of a reset.
func (d *Disk) Reset() { d.reset = true }

func (d *Disk) sectors() uint64 { return uint64(d.info.Size / SectorSize) }

// attention takes one unit attention condition, if any is left.
func (d *Disk) attention() Sense {
	switch {
	case d.reset:
		d.reset = false
		return WasReset
	case d.resized:
		d.resized = false
		return CapacityChanged
	}
	return 0
}

// Decode checks a command for a logical unit.
func (d *Disk) Decode(lun uint64, cdb *CDB) Command {
	alwaysAnswered := cdb[0] == opInquiry || cdb[0] == opReportLUNs || cdb[0] == opRequestSense
	if lun != 0 && !alwaysAnswered {
		return refuse(NoSuchUnit)
	}
	if !alwaysAnswered {
		if news := d.attention(); news != 0 {
			return refuse(news)
		}
	}
	op, why := find(cdb[0], uint16(cdb[1]&serviceActionMask))
	const normalACA = 0x04
	switch {
	case op == nil:
		return refuse(why)
	case cdb[len(op.usage)-1]&normalACA != 0:
		return refuse(InvalidField)
	case lun != 0 && cdb[0] == opRequestSense:
		return give(NoSuchUnit.Append(nil), uint32(cdb[4]))
	}
	command := op.decode(d, cdb)
	if lun != 0 && cdb[0] == opInquiry && len(command.Data) > 0 {
		command.Data[0] = 0x7f // no unit can be here
	}
	return command
}
