package frontend

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// leakConnections returns those of attemptCount connections that were accepted. It skips their session proofs.
func (f *fixture) leakConnections(key pkitest.Key, attemptCount int) (accepted []*testClient) {
	for range attemptCount {
		client := f.acceptClient()
		if err := client.connection.joinAccount(key.Identity); err != nil {
			require.ErrorIs(f.t, err, service.ErrOverloaded)
		} else {
			accepted = append(accepted, client)
		}
	}
	return accepted
}

func TestLeakedConnectionsOfOneWorkloadLockNobodyOut(t *testing.T) {
	const leakedCount = 9700
	f := newFixture(t, func(config *Config) { config.ConnectionLimit = leakedCount })
	leaker := f.issueWorkload(0, "leaker")
	leaked := f.leakConnections(leaker, leakedCount)
	require.Equal(t, reasonOverloaded, f.acceptClient().openSession(1, leaker))
	require.Len(t, f.leakConnections(f.issueWorkload(2, "fleet"), 1000), 1000)
	f.leakConnections(f.issueWorkload(1, "leaker"), leakedCount) // Takes the rest of the unreserved half.
	operator := f.connectClient(f.Companies[0].Operator)
	operator.requireValue()
	operator.sendMessage(wrapWrite(f.signRequest(f.Companies[0].Operator, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Id{Id: leaker.Identity.ID}}}})))
	require.Len(t, f.submitted, 1)
	f.connectClient(f.enrollReader("other")).requireValue()
	for index := range 30 {
		require.Len(t, f.leakConnections(f.issueWorkload(0, fmt.Sprint("app", index)), 20), 20)
	}
	for _, client := range leaked {
		client.closeConnection()
	}
	f.connectClient(leaker)
}

func TestAllWorkloadsOfCompanyLeaveConnectionsForOperatorsAndOtherCompanies(t *testing.T) {
	f := newFixture(t)
	var clients []*testClient
	for index := range 20 {
		clients = append(clients, f.leakConnections(f.issueWorkload(0, fmt.Sprint("app", index)), 1000)...)
	}
	require.Equal(t, reasonOverloaded, f.acceptClient().openSession(1, f.issueWorkload(0, "last")))
	clients = append(clients, f.connectClient(f.Companies[0].Operator), f.connectClient(f.issueWorkload(1, "app")))
	for _, client := range clients {
		client.closeConnection()
	}
	accountCount, channelCount := f.server.accounts.GetCounts()
	require.Zero(t, accountCount)
	require.Empty(t, f.server.ListConnections())
	require.Zero(t, channelCount)
}

func TestSessionQuotaIsEnforcedAndReleased(t *testing.T) {
	f := newFixture(t)
	key := f.issueWorkload(0, "app")
	client := f.connectClient(key)
	client.connection.account.Sessions.Limit = 2
	for range 3 {
		require.Equal(t, reasonNone, client.openSession(2, key), "a replaced session must free its quota")
	}
	require.Equal(t, reasonOverloaded, client.openSession(3, key))
	client.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_CloseSession{CloseSession: 2}})
	require.Equal(t, reasonNone, client.openSession(3, key))
	client.closeConnection()
	require.Zero(t, f.server.accounts.Companies[0].Workloads.Sessions.GetUsed())
	require.Zero(t, f.server.Counters.SessionCount.Load())
}

func TestExhaustedQuotasOfWorkloadsLeaveThoseOfOperators(t *testing.T) {
	f := newFixture(t)
	client, workloads := f.connectClient(f.enrollReader("app")), f.server.accounts.Companies[0].Workloads
	workloads.Sessions.Limit, workloads.PendingBytes.Limit, workloads.WaitingWriteCost.Limit = 0, 0, 0
	client.sendMessage(wrapFrame(client.buildFrame(buildGet())))
	client.requireRefusal(reasonOverloaded)
	operator := f.connectClient(f.Companies[0].Operator)
	operator.requireValue()
	operator.sendMessage(wrapWrite(f.signRequest(f.Companies[0].Operator, buildPut([]byte(testValue)))))
	require.Len(t, f.submitted, 1)
}

func TestQuotaThatItsParentRefusesTakesNothing(t *testing.T) {
	parent := &accounting.Quota{Limit: 3}
	first, second := &accounting.Quota{Limit: 2, Parent: parent}, &accounting.Quota{Limit: 2, Parent: parent}
	require.False(t, first.Acquire(3))
	require.True(t, first.Acquire(2))
	require.False(t, second.Acquire(2))
	first.Release(2)
	require.True(t, second.Acquire(2))
}

func TestRateOfWorkloadsLimitsNeitherOperatorsNorOtherCompanies(t *testing.T) {
	f := newFixture(t)
	key := f.enrollReader("app")
	client := f.connectClient(key)
	f.server.rates.Companies[0].Workloads.SetRate(3)
	client.sendMessage(wrapWrite(f.signRequest(key, buildPut([]byte(testValue)))))
	answer := client.exchangeFrame(client.buildFrame(slices.Repeat([]*wire.Read{buildGet()}, 3)...))
	require.Equal(t, []wire.RefusalReason{reasonNone, reasonNone, reasonRateLimited}, listRefusals(answer))
	require.Equal(t, []wire.RefusalReason{reasonRateLimited}, listRefusals(client.exchangeFrame(client.buildFrame(buildGet()))))
	client.sendMessage(wrapWrite(f.signRequest(key, buildPut([]byte(testValue)))))
	client.requireRefusal(reasonRateLimited)
	require.Len(t, f.auditedReaders, 2)
	require.Len(t, f.submitted, 1)

	f.connectClient(f.Companies[0].Operator).requireValue()
	foreign := f.connectClient(f.issueWorkload(1, "app"))
	require.Equal(t, []wire.RefusalReason{reasonNone}, listRefusals(foreign.exchangeFrame(foreign.buildFrame(buildGet()))))
	f.now = f.now.Add(time.Second)
	client.requireValue()
}

func TestOperatorRevokesWhileRateIsExhausted(t *testing.T) {
	f := newFixture(t)
	operator := f.Companies[0].Operator
	client, exhausted := f.connectClient(operator), rate.NewLimiter(1, 1)
	require.True(t, exhausted.AllowN(f.now, 1))
	f.server.rates.Companies[0].Operators.Prompt.Store(exhausted)
	client.sendMessage(wrapWrite(f.signRequest(operator, buildPut([]byte(testValue)))))
	client.requireRefusal(reasonRateLimited)
	revoke := &wire.Revoke{Target: &wire.Revoke_Id{Id: "spiffe://org1.example/stolen"}}
	client.sendMessage(wrapWrite(f.signRequest(operator, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revoke}})))
	require.Len(t, f.submitted, 1)
}

func TestOnlySmallRevocationOfOperatorIsExemptFromRate(t *testing.T) {
	f := newFixture(t)
	operator, workload := f.Companies[0].Operator, f.enrollReader("app")
	buildRevoke := func(id string) *wire.Operation {
		return &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Id{Id: id}}}}
	}
	client, exhausted := f.connectClient(operator), rate.NewLimiter(1, 1)
	require.True(t, exhausted.AllowN(f.now, 1))
	f.server.rates.Companies[0].Operators.Prompt.Store(exhausted)
	var exemptNames []string
	for name, request := range map[string]*operation.Request{
		"large":    f.signRequest(operator, buildRevoke(string(make([]byte, 1<<20)))),
		"workload": f.signRequest(workload, buildRevoke(workload.Identity.ID)),
	} {
		if client.sendMessage(wrapWrite(request)); len(client.messages) == 0 {
			exemptNames = append(exemptNames, name)
		} else {
			client.requireRefusal(reasonRateLimited)
		}
	}
	require.Empty(t, exemptNames)
}
