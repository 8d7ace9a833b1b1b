package iscsi

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/frontend/scsi"
)

const (
	// maxSegment is the most data that one PDU may bring, and maxText the most that any but a write's may.
	maxSegment, maxText = 1 << 20, 8192
	// window is how many commands may be under way, unless it is widened.
	window = 128

	portalGroup = 1
)

// terms are what a login has agreed on (RFC 7143, section 13).
type terms struct {
	digests       pdu.Digests
	immediateData bool
	// The most data in one PDU to the initiator, with a command, and in one sequence of PDUs.
	segment, firstBurst, burst int
	// allowance is the most data that the target lets come with a command.
	allowance int
}

var defaultTerms = terms{immediateData: true, segment: 8192, firstBurst: 64 << 10, burst: 256 << 10}

// fixedAnswers are for the keys whose rule lets a target have its way, whatever is offered.
var fixedAnswers = map[string]string{
	"InitialR2T": "Yes", "DataPDUInOrder": "Yes", "DataSequenceInOrder": "Yes",
	"MaxConnections": "1", "MaxOutstandingR2T": "1", "ErrorRecoveryLevel": "0", "DefaultTime2Retain": "0",
	"IFMarker": "No", "OFMarker": "No", "IFMarkInt": "Reject", "OFMarkInt": "Reject", "RDMAExtensions": "No",
}

// negotiate takes one of the initiator's keys, and returns the answer to it, if it needs one.
func (t *terms) negotiate(key, offer string) (answer string) {
	switch key {
	case "InitiatorName", "InitiatorAlias", "TargetName", "SessionType":
		return ""
	case "MaxRecvDataSegmentLength":
		if chooseLength(&t.segment, offer, scsi.MaxTransfer) == rejected {
			return rejected
		}
		return ""
	case "HeaderDigest":
		return chooseDigest(&t.digests.Header, offer)
	case "DataDigest":
		return chooseDigest(&t.digests.Data, offer)
	case "FirstBurstLength":
		return chooseLength(&t.firstBurst, offer, cmp.Or(t.allowance, ampleImmediate))
	case "MaxBurstLength":
		return chooseLength(&t.burst, offer, scsi.MaxTransfer)
	case "ImmediateData":
		answer = choose(offer, "Yes", "No")
		if t.allowance == 0 {
			answer = "No"
		}
		t.immediateData = answer != "No"
		return answer
	case "TaskReporting":
		return choose(offer, "RFC3720")
	case "DefaultTime2Wait":
		return chooseNumber(offer, 3600)
	case "iSCSIProtocolLevel":
		return chooseNumber(offer, 1)
	}
	if answer, known := fixedAnswers[key]; known {
		return answer
	}
	return "NotUnderstood"
}

const rejected = "Reject"

// choose returns the first of a list's values that is supported.
func choose(list string, supported ...string) string {
	for value := range strings.SplitSeq(list, ",") {
		if slices.Contains(supported, value) {
			return value
		}
	}
	return rejected
}

func chooseDigest(used *bool, list string) string {
	answer := choose(list, "CRC32C", "None")
	*used = answer == "CRC32C"
	return answer
}

func chooseNumber(offer string, most int) string {
	n, ok := pdu.ParseNumber(offer)
	if !ok {
		return rejected
	}
	return strconv.Itoa(min(n, most))
}

func chooseLength(length *int, offer string, most int) string {
	n, ok := pdu.ParseNumber(offer)
	if !ok || n < 512 || n >= 1<<24 {
		return rejected
	}
	*length = min(n, most)
	return strconv.Itoa(*length)
}
