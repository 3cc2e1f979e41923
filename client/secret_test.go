package client_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestKeyLifecycle(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	_, err := session.Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrNotFound)

	first := c.requirePut(session, "first")
	require.Equal(t, uint64(1), first.Version)
	secret := c.requireValue(c.openOperator(0), "first")
	require.Equal(t, []uint64{1, first.Sequence, first.Sequence}, []uint64{secret.Version, secret.Sequence, secret.LastChange})

	conflict, err := session.CompareAndSwap(c.ctx, testKey, 0, []byte("rejected"))
	require.ErrorIs(t, err, client.ErrConflict)
	require.ErrorIs(t, err, client.ErrRejected)
	require.Equal(t, uint64(1), conflict.Version)
	require.Equal(t, "conflict", conflict.Receipt.GetInfo().Outcome)

	c.requireWritten(session.CompareAndSwap(c.ctx, testKey, 1, nil))
	c.requireValue(session, "")
	secret, err = session.GetVersion(c.ctx, testKey, 1)
	require.NoError(t, err)
	require.Equal(t, "first", string(secret.Value))

	deleted, err := session.Delete(c.ctx, testKey)
	require.NoError(t, err)
	require.False(t, deleted.IsUnchanged)
	secret, err = session.Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrNotFound)
	require.Equal(t, []uint64{2, deleted.Sequence}, []uint64{secret.CurrentVersion, secret.LastChange})
	deleted, err = session.Delete(c.ctx, testKey)
	require.NoError(t, err)
	require.True(t, deleted.IsUnchanged)
}

func TestTransactionIsAtomicAcrossNamespaces(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "old")
	c.requireWritten(session.CreateNamespace(c.ctx, "org1/other"))
	put := client.NewPut("org1/other/token", []byte("new"))

	result, err := session.Commit(c.ctx, put, client.NewDelete(testKey).WithExpectedVersion(7))
	require.ErrorIs(t, err, client.ErrConflict)
	require.Equal(t, 1, result.FailedOperationIndex)
	_, err = session.Get(c.ctx, "org1/other/token")
	require.ErrorIs(t, err, client.ErrNotFound)

	result, err = session.Commit(c.ctx, put, client.NewPut(testKey, []byte("new")).WithExpectedVersion(1))
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 2}, result.Versions)
	secret, err := c.openOperator(0).Get(c.ctx, "org1/other/token")
	require.NoError(t, err)
	require.Equal(t, "new", string(secret.Value))
}

func TestLargestValueAndTransactionAreAccepted(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	value := strings.Repeat("v", client.MaxValueBytes)
	c.requirePut(session, value)
	c.requireValue(session, value)
	operations := make([]client.Operation, client.MaxTransactionOperations)
	for index := range operations {
		operations[index] = client.NewDelete(fmt.Sprintf("org1/default/%d", index)).WithExpectedVersion(0)
	}
	c.requireWritten(session.Commit(c.ctx, operations...))
}

func TestInvalidInputIsRejectedWithoutIO(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	large := client.NewPut(testKey, make([]byte, client.MaxValueBytes))
	getError := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"short key":         getError(session.Get(c.ctx, "org1/default")),
		"empty segment":     getError(session.Put(c.ctx, "org1/default//a", nil)),
		"large value":       getError(session.Put(c.ctx, testKey, make([]byte, client.MaxValueBytes+1))),
		"no operation":      getError(session.Commit(c.ctx)),
		"zero operation":    getError(session.Commit(c.ctx, client.Operation{})),
		"large transaction": getError(session.Commit(c.ctx, large, large)),
		"namespace":         getError(session.CreateNamespace(c.ctx, "org1")),
		"trust domain":      getError(session.Grant(c.ctx, "org1/default", client.Grant{Grantee: "spiffe://unknown.example/", Permission: client.PermissionRead})),
		"permission":        getError(session.Grant(c.ctx, "org1/default", client.Grant{Grantee: "spiffe://org2.example/"})),
		"receipt":           getError(session.MarshalReceipt(c.ctx, nil)),
		"token":             getError(client.Enroll(c.ctx, c.trust, c.getIssuerAddress(0), "token")),
		"credential":        getError(session.GetClient().NewSession(client.SessionConfig{IssuerAddress: c.getIssuerAddress(0)})),
		"trust":             getError(client.New(nil, client.Options{})),
	} {
		require.ErrorIs(t, err, client.ErrInvalid, name)
	}
	require.Zero(t, session.GetClient().GetStatistics())
	// Only a read shows that a company has not joined since the trust file was written.
	require.ErrorIs(t, getError(session.RevokeMemberKey(c.ctx, "org9")), client.ErrInvalid)
}

func TestS2RequestsHoldNoPlaintext(t *testing.T) {
	c := startCluster(t)
	c.requirePut(c.openOperator(0), "plaintext marker")
	require.NotEmpty(t, c.ListExecutedRequests())
	for _, request := range c.ListExecutedRequests() {
		require.False(t, bytes.Contains(request.Encoded, []byte("plaintext marker")))
	}
}

func TestS3NewGrantCoversEveryDataKeyVersion(t *testing.T) {
	c := startCluster(t)
	owner, reader := c.openOperator(0), c.openWorkload(1)
	c.requirePut(owner, "first")
	c.requireWritten(owner.BlockIdentity(c.ctx, "org1/default", "spiffe://org3.example/"))
	c.requirePut(owner, "second")
	_, err := reader.Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrDenied)

	grant := client.Grant{Grantee: reader.GetID(), Permission: client.PermissionRead}
	c.requireWritten(c.openOperator(0).Grant(c.ctx, "org1/default", grant, client.Grant{Grantee: "spiffe://org2.example/web/", Permission: client.PermissionWrite}))
	require.NoError(t, reader.Prefetch(c.ctx, "org1/default"))
	c.requireValue(reader, "second")
	secret, err := reader.GetVersion(c.ctx, testKey, 1)
	require.NoError(t, err)
	require.Equal(t, "first", string(secret.Value))
	_, err = reader.Put(c.ctx, testKey, nil)
	require.ErrorIs(t, err, client.ErrDenied)

	info, err := reader.GetNamespace(c.ctx, "org1/default")
	require.NoError(t, err)
	require.Equal(t, uint64(2), info.DataKeyVersion)
	require.Contains(t, info.Grants, grant)
}

func TestS3OnlyOwnersOperatorSendsWraps(t *testing.T) {
	c := startCluster(t)
	owner, grantee := c.openOperator(0), c.openOperator(1)
	c.requirePut(owner, "value")
	c.requireWritten(owner.Grant(c.ctx, "org1/default", client.Grant{Grantee: grantee.GetID(), Permission: client.PermissionReadWrite}))
	_, err := grantee.Grant(c.ctx, "org1/default", client.Grant{Grantee: "spiffe://org3.example/", Permission: client.PermissionRead})
	require.ErrorIs(t, err, client.ErrDenied)
	require.EqualValues(t, 1, grantee.GetClient().GetStatistics().WriteCount, "the dry run that records the denial")
	requests, transaction := c.ListExecutedRequests(), &wire.Transaction{}
	require.NoError(t, transaction.UnmarshalVT(requests[len(requests)-1].Body.Transaction))
	require.Len(t, transaction.Operations, 2)
	expected := &wire.SetGrant{
		Namespace: "org1/default", Grant: &wire.Grant{Principal: "spiffe://org3.example/", CanRead: true},
	}
	require.Equal(t, wire.Encode(expected), wire.Encode(transaction.Operations[0].GetSetGrant()), "no wraps")
	require.NotNil(t, transaction.Operations[1].GetCondition())
}

func TestS4WriterNeverSendsCiphertextUnderStaleKey(t *testing.T) {
	c := startCluster(t)
	owner, writer, reader := c.openOperator(0), c.openOperator(0), c.openWorkload(1)
	c.requireWritten(owner.Grant(c.ctx, "org1/default", client.Grant{Grantee: reader.GetID(), Permission: client.PermissionRead}))
	c.requirePut(writer, "shared")
	c.requireValue(reader, "shared")
	removal, err := owner.RevokeGrant(c.ctx, "org1/default", reader.GetID())
	require.NoError(t, err)

	require.Equal(t, removal.Sequence+1, c.requirePut(writer, "private").Sequence, "no rejected write may precede it")
	info, err := owner.GetNamespace(c.ctx, "org1/default")
	require.NoError(t, err)
	require.Equal(t, uint64(2), info.DataKeyVersion)
	c.requireValue(owner, "private")
	_, err = reader.Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrDenied)
}

func TestS4ConcurrentInstallersAgreeOnOneKey(t *testing.T) {
	const writerCount = 6
	c := startCluster(t)
	errs := make(chan error, writerCount)
	for index := range writerCount {
		session := c.openOperator(0)
		go func() {
			_, err := session.Put(c.ctx, testKey, []byte{byte(index)})
			errs <- err
		}()
	}
	for range writerCount {
		require.NoError(t, <-errs)
	}
	reader := c.openOperator(0)
	var values []byte
	for version := range uint64(writerCount) {
		secret, err := reader.GetVersion(c.ctx, testKey, version+1)
		require.NoError(t, err)
		require.Equal(t, uint64(writerCount), secret.CurrentVersion)
		values = append(values, secret.Value...)
	}
	require.ElementsMatch(t, []byte{0, 1, 2, 3, 4, 5}, values)
}

func TestUnavailableIssuerFailsOnlyItsOwnSession(t *testing.T) {
	c := startCluster(t)
	c.requirePut(c.openOperator(0), "value")
	session, silentIssuer := c.openOperator(0), listenOnLoopback(t)
	defer func() { require.NoError(t, silentIssuer.Close()) }()
	blocked, err := session.GetClient().NewSession(client.SessionConfig{Credential: convertKey(c.Companies[0].Operator), IssuerAddress: silentIssuer.Addr().String()})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(c.ctx)
	blockedErr := make(chan error, 1)
	go func() {
		_, err := blocked.Get(ctx, testKey)
		blockedErr <- err
	}()
	conn, err := silentIssuer.Accept()
	require.NoError(t, err)
	defer func() { require.NoError(t, conn.Close()) }()
	c.requireValue(session, "value")
	cancel()
	require.ErrorIs(t, <-blockedErr, client.ErrDataKey)
}
