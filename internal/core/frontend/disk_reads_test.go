package frontend

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (f *fixture) finishDiskReads() {
	for ; len(f.diskReads) > 0; f.diskReads = f.diskReads[1:] {
		f.diskReads[0]()
		f.runJobs()
	}
}

func TestMissOfPageCacheDelaysNoOtherFrame(t *testing.T) {
	f := newFixture(t)
	cold, other := f.connectClient(f.Companies[0].Operator), f.connectClient(f.Companies[0].Operator)
	f.node.isCold, f.auditedReaders = true, nil
	cold.sendMessage(wrapFrame(cold.buildFrame(buildGet(), buildGet())))
	require.Len(t, f.diskReads, 1)
	require.Empty(t, f.auditedReaders)

	digestFrame := other.buildFrame(buildGet())
	digestFrame.IncludesResults = false
	expected := other.exchangeFrame(digestFrame)
	f.applyOperation(buildPut([]byte("later")))
	f.finishDiskReads()
	answer := cold.receiveAnswers()[0]
	require.Equal(t, expected.Sequence, answer.Sequence)
	require.Equal(t, expected.Statements, answer.GetStatement(1)[:])
	require.Equal(t, 2, strings.Count(string(answer.Results), testValue))
	require.Len(t, f.auditedReaders, 3, "each read is audited once")
	f.requireIdle()
}

func TestDiskReadsOfOneCompanyAreBounded(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.Companies[0].Operator)
	f.node.isCold = true
	for range 2 {
		for range maxDiskReadsPerCompany {
			client.sendMessage(wrapFrame(client.buildFrame(buildGet())))
		}
		client.requireValue()
		require.Len(t, f.diskReads, maxDiskReadsPerCompany)
		f.finishDiskReads()
		for range maxDiskReadsPerCompany {
			require.Contains(t, string(client.receiveAnswers()[0].Results), testValue)
		}
	}
	f.requireIdle()
}
