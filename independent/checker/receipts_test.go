package checker

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/independent/history"
)

func encodeSavedResult(versions []uint64) message {
	encodeNumber := func(number protowire.Number, value uint64) []byte {
		return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), value)
	}
	encoded := append(encodeNumber(1, 1), encodeNumber(2, 1)...)
	for _, version := range versions {
		encoded = protowire.AppendBytes(protowire.AppendTag(encoded, 6, protowire.BytesType), encodeNumber(1, version))
	}
	return encoded
}

func TestResultHasEachStepAndAtMostOneInstallBeforeFirstPut(t *testing.T) {
	deleteThenPut := &history.Event{
		Outcome: history.OutcomeOK,
		Steps:   []history.Step{{Version: 9}, {Value: "digest", Version: 12}},
	}
	for _, test := range []struct {
		versions []uint64
		isValid  bool
	}{
		{[]uint64{9, 12}, true},
		{[]uint64{9, 3, 12}, true},
		{[]uint64{3, 9, 12}, false},
		{[]uint64{9, 12, 3}, false},
		{[]uint64{9, 3, 3, 12}, false},
		{[]uint64{9, 11}, false},
		{[]uint64{12}, false},
	} {
		if err := compareResult(deleteThenPut, encodeSavedResult(test.versions)); (err == nil) != test.isValid {
			t.Errorf("versions=%v: error %v, expected is_valid=%t", test.versions, err, test.isValid)
		}
	}
}
