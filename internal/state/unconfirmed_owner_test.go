package state

import (
	"testing"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestC5UnconfirmedOwnerCannotPutOrInstall(t *testing.T) {
	f := newRevision4Fixture(t)
	statements := f.buildConfirmations()
	statements[0] = nil
	f.restoreAsRevision4(time.Minute, statements)
	f.advanceTime(time.Hour)
	operator := f.issueNewOperator(0)
	put := buildPut(testKey, "x")
	put.GetPut().IsDataKeyFresh = true
	f.requireWrite(wire.Code_CODE_DENIED, operator, f.buildInstall(operator, testNamespace))
	f.requireWrite(wire.Code_CODE_DENIED, operator, put)

	f.requireConfirmation(wire.Code_CODE_OK, 0)
	operator = f.issueNewOperator(0)
	f.requireWrite(wire.Code_CODE_OK, operator, f.buildInstall(operator, testNamespace), put)
}
