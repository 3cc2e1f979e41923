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
	for version := range uint64(2) {
		block := f.executeBlock(f.signRequest(f.Companies[0].Operator, buildPut([]byte("value"))))
		block.InstalledKeys = []*wire.DataKeyHint{{Namespace: testNamespace + "2"}, {Namespace: testNamespace, Version: 2 + version}}
		f.server.HandleOutcomes([]*node.SignedBlock{block}, nil, f.newEffects())
	}
	hint := reader.receiveReply().GetDataKeyHint()
	require.Equal(t, testNamespace, hint.GetNamespace())
	require.EqualValues(t, 2, hint.GetVersion())
	require.Empty(t, reader.messages, "a second hint needs another read")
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
