package wire

import "testing"

func TestASampleOfRowsIsInStepWithNoStride(t *testing.T) {
	const rows = 1 << 22
	sample := RowSample{OneIn: 16}
	for _, stride := range []int64{1, 2, 15, 16, 17, 128} {
		var found int64
		for row := int64(0); row < rows; row += stride {
			if sample.Has(row) {
				found += sample.OneIn
			}
		}
		if want := rows / stride; found < want*9/10 || found > want*11/10 {
			t.Errorf("at a stride of %d it counts %d rows of %d", stride, found, want)
		}
	}
}
