package scsi

const (
	opRequestSense = 0x03
	opInquiry      = 0x12
	opReportLUNs   = 0xa0

	serviceActionMask = 0x1f
)

// operation is a command that the disk supports.
type operation struct {
	// usage is as long as its CDB. It has the operation code, any service action, and a one for each other bit that is heeded.
	usage  string
	decode func(*Disk, *CDB) Command
}

// hasServiceAction reports whether an operation code stands for several commands.
func hasServiceAction(code byte) bool { return code == 0x9e || code == 0xa3 }

// operations are all that is supported. Reservations, COMPARE AND WRITE, copies and MODE SELECT are not.
var (
	operations []operation
	byCode     [256][]*operation
)

func init() { // since one of the operations lists them all
	const ones2, ones4, ones8 = "\xff\xff", "\xff\xff\xff\xff", "\xff\xff\xff\xff\xff\xff\xff\xff"
	const range6 = "\x1f" + ones2 + "\xff\x00"
	const range10, range12, range16 = ones4 + "\x00" + ones2 + "\x00", ones8 + "\x00\x00", ones8 + ones4 + "\x00\x00"
	operations = []operation{
		{"\x00\x00\x00\x00\x00\x00", succeed}, // TEST UNIT READY
		{"\x03\x01\x00\x00\xff\x00", (*Disk).requestSense},
		{"\x08" + range6, (*Disk).read},
		{"\x0a" + range6, (*Disk).write},
		{"\x12\x01\xff" + ones2 + "\x00", (*Disk).inquiry},
		{"\x1a\x08" + ones2 + "\xff\x00", (*Disk).modeSense},
		{"\x1b\x01\x00\x00\x01\x00", succeed}, // START STOP UNIT
		{"\x25\x00\x00\x00\x00\x00\x00\x00\x00\x00", (*Disk).readCapacity10},
		{"\x28\x18" + range10, (*Disk).read},
		{"\x2a\x18" + range10, (*Disk).write},
		{"\x2f\x12" + range10, (*Disk).verify},
		{"\x34\x02" + range10, (*Disk).checkRange}, // PRE-FETCH
		{"\x35\x02" + range10, (*Disk).checkRange}, // SYNCHRONIZE CACHE
		{"\x41\x08" + range10, (*Disk).writeSame},
		{"\x42\x00\x00\x00\x00\x00\x00" + ones2 + "\x00", (*Disk).unmap},
		{"\x5a\x18" + ones2 + "\x00\x00\x00" + ones2 + "\x00", (*Disk).modeSense},
		{"\x88\x18" + range16, (*Disk).read},
		{"\x8a\x18" + range16, (*Disk).write},
		{"\x8f\x12" + range16, (*Disk).verify},
		{"\x90\x02" + range16, (*Disk).checkRange}, // PRE-FETCH
		{"\x91\x02" + range16, (*Disk).checkRange}, // SYNCHRONIZE CACHE
		{"\x93\x09" + range16, (*Disk).writeSame},
		{"\x9e\x10\x00\x00\x00\x00\x00\x00\x00\x00" + ones4 + "\x00\x00", (*Disk).readCapacity16},
		{"\x9e\x12" + range16, (*Disk).getLBAStatus},
		{"\xa0\x00\xff\x00\x00\x00" + ones4 + "\x00\x00", reportLUNs},
		{"\xa3\x0c\x87\xff" + ones2 + ones4 + "\x00\x00", reportOperations},
		{"\xa8\x18" + range12, (*Disk).read},
		{"\xaa\x18" + range12, (*Disk).write},
		{"\xaf\x12" + range12, (*Disk).verify},
	}
	for i, op := range operations {
		byCode[op.usage[0]] = append(byCode[op.usage[0]], &operations[i])
	}
}

// find returns an operation, or how to refuse it.
func find(code byte, serviceAction uint16) (*operation, Sense) {
	if len(byCode[code]) == 0 {
		return nil, InvalidOpcode
	}
	for _, op := range byCode[code] {
		if !hasServiceAction(code) || uint16(op.usage[1]) == serviceAction {
			return op, 0
		}
	}
	return nil, InvalidField
}

func succeed(*Disk, *CDB) Command { return Command{} }

// reportOperations is REPORT SUPPORTED OPERATION CODES.
func reportOperations(_ *Disk, cdb *CDB) Command {
	const all, withoutAction, withAction, either = 0, 1, 2, 3
	var timeouts []byte
	if cdb[2]&0x80 != 0 {
		timeouts = []byte{1: 10, 11: 0} // none is stated
	}
	option, code, allocated := cdb[2]&7, cdb[3], order.Uint32(cdb[6:])
	known := len(byCode[code]) > 0
	switch {
	case option == all:
		return give(listOperations(timeouts), allocated)
	case option > either, option == withoutAction && hasServiceAction(code), option == withAction && known && !hasServiceAction(code):
		return refuse(InvalidField)
	}
	const unsupported, supported, withTimeouts = 1, 3, 0x80
	op, _ := find(code, order.Uint16(cdb[4:]))
	if op == nil {
		return give([]byte{0, unsupported, 0, 0}, allocated)
	}
	data := append([]byte{0, supported, 0, byte(len(op.usage))}, op.usage...)
	if timeouts != nil {
		data[1] |= withTimeouts
	}
	return give(append(data, timeouts...), allocated)
}

func listOperations(timeouts []byte) []byte {
	const withAction, withTimeouts = 1, 2
	data := make([]byte, 4)
	for _, op := range operations {
		entry := [8]byte{0: op.usage[0], 7: byte(len(op.usage))}
		if hasServiceAction(entry[0]) {
			entry[3], entry[5] = op.usage[1], withAction
		}
		if timeouts != nil {
			entry[5] |= withTimeouts
		}
		data = append(append(data, entry[:]...), timeouts...)
	}
	order.PutUint32(data, uint32(len(data)-4))
	return data
}
