package wire

// Only a unit with more than two copies makes these requests.
const (
	// Lead makes the asker, a current copy, the primary, and drops nobody.
	Lead ChangeKind = ShowHead + 1
	// Overdue is a cause to Degrade: the partner is silent, or its disk is well behind both other copies'.
	// The log grants it without probers, and only while the unit can spare a copy.
	Overdue Cause = NoRoom + 1
)
