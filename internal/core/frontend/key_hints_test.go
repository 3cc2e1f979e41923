package frontend

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestS5HintFollowsOnlyAnAuthorizedReadWithResults(t *testing.T) {
	f := newFixture(t)
	reader, digestReader := f.connectClient(f.enrollReader("reader")), f.connectClient(f.enrollReader("digests"))
	stranger := f.connectClient(f.issueWorkload(1, "stranger"))
	for _, client := range []*testClient{reader, reader, digestReader, stranger} {
		frame := client.buildFrame(buildGet())
		frame.IncludesResults = client != digestReader
		client.exchangeFrame(frame)
	}
	// The second read restores the count of hints.
	for _, installCount := range []uint64{1, maxHintsPerRead + 1} {
		for version := range installCount {
			block := f.executeBlock(f.signRequest(f.Companies[0].Operator, buildPut([]byte("value"))))
			installed := &wire.DataKeyHint{Namespace: testNamespace, Version: 2 + version}
			block.InstalledKeys = []*wire.DataKeyHint{{Namespace: testNamespace + "2"}, installed}
			f.server.HandleOutcomes([]*node.SignedBlock{block}, nil, f.newEffects())
			if version < maxHintsPerRead {
				require.True(t, installed.EqualVT(reader.receiveReply().GetDataKeyHint()))
			}
		}
		require.Empty(t, reader.messages, "a hint after maxHintsPerRead needs another read")
		frame := reader.buildFrame(buildGet())
		frame.IncludesResults = true
		reader.exchangeFrame(frame)
	}
	require.Empty(t, digestReader.messages)
	require.Empty(t, stranger.messages)
}

func TestHintedNamespacesAreBoundedAndEndWithTheConnection(t *testing.T) {
	f := newFixture(t)
	client, hints := f.connectClient(f.enrollReader("reader")), &f.server.keyHints
	for index := range 2 * maxHintedNamespaceCount {
		hints.recordRead(f.server.ListConnections()[0], wire.NewGetQuery(fmt.Sprintf("org1/namespace%d/key", index), 0))
	}
	require.Len(t, hints.byNamespace, maxHintedNamespaceCount)
	client.closeConnection()
	require.Empty(t, hints.byNamespace)
}

func TestS5PrefetchOfANamespaceAwaitsHints(t *testing.T) {
	f := newFixture(t)
	reader, query := f.connectClient(f.enrollReader("reader")), &wire.DataKeyStatusQuery{Namespace: testNamespace}
	read := buildGet()
	read.Query = &wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: query}}
	frame := reader.buildFrame(read)
	frame.IncludesResults = true
	reader.exchangeFrame(frame)
	require.Len(t, f.server.keyHints.takeReaders(testNamespace), 1)
}
