package byzantine

import (
	"bytes"
	"slices"
	"sync"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
	"github.com/rivenmoor/heptad/internal/wire"
)

const maxStaleAnswerCount = 100_000

// answerCache holds the first answer to each query. Its zero value is empty.
type answerCache struct {
	mutex   sync.Mutex
	answers map[string]*wire.ReadAnswer
}

func (c *answerCache) getFirstAnswer(query *wire.Query, current *wire.ReadAnswer) *wire.ReadAnswer {
	key := string(wire.Encode(query))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if first := c.answers[key]; first != nil {
		return first
	}
	if c.answers == nil {
		c.answers = map[string]*wire.ReadAnswer{}
	}
	if len(c.answers) < maxStaleAnswerCount {
		c.answers[key] = current
	}
	return current
}

// ReadInBatch must not bypass the mode.
func (n *wrappedNode) ReadInBatch(
	batch *state.ReadBatch, reader *state.Reader, query *wire.Query, sequence uint64, options state.ReadOptions,
) (*wire.ReadAnswer, error) {
	if n.controller.current.Load() == nil {
		return n.Node.ReadInBatch(batch, reader, query, sequence, options)
	}
	return n.Read(reader.Identity, query, sequence, options.IncludesResult)
}

// Read derives each false answer from the true one alone, so that Byzantine replicas agree with each
// other. A false answer states the true epoch and executed sequence number.
func (n *wrappedNode) Read(reader *membership.Identity, query *wire.Query, sequence uint64, includesResult bool) (*wire.ReadAnswer, error) {
	active := n.controller.current.Load()
	if active == nil {
		return n.Node.Read(reader, query, sequence, includesResult)
	}
	if active.mode == workload.Silent {
		return nil, node.ErrReadHeld // The replica sends nothing until the read times out.
	}
	answer, err := n.Node.Read(reader, query, sequence, true)
	if err != nil {
		return nil, err
	}
	source := answer
	switch active.mode {
	case workload.StaleRead:
		source = active.staleAnswers.getFirstAnswer(query, answer)
	case workload.ForgeReply:
		source = forgeAnswer(query, answer)
	case workload.DenyWrites:
		if start := active.startSequence.Load(); start != 0 && answer.LastChange > start {
			if source, err = n.Node.Read(reader, query, start, true); err != nil {
				source = buildAnswer(&wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND, Value: &wire.KeyValue{Code: wire.Code_CODE_NOT_FOUND}}, 0)
			}
		}
	}
	if source.LastChange != answer.LastChange || !bytes.Equal(source.Result, answer.Result) {
		active.countEffects("false_read_answers", 1)
		isCounted := includesResult && reader.Role == pki.RoleWorkload // A report lacks the rejections of issuers.
		if isCounted && bytes.Equal(source.ResultDigest, answer.ResultDigest) && !bytes.Equal(source.Result, answer.Result) {
			active.countReply("false_values_with_true_digest")
		}
	}
	reply := &wire.ReadAnswer{EpochDigest: answer.EpochDigest, ExecutedSequence: answer.ExecutedSequence, LastChange: source.LastChange, ResultDigest: source.ResultDigest}
	if includesResult {
		reply.Result = source.Result
	}
	return reply, nil
}

func buildAnswer(result *wire.QueryResult, lastChange uint64) *wire.ReadAnswer {
	encoded := wire.Encode(result)
	digest := operation.ComputeResultDigest(encoded)
	return &wire.ReadAnswer{LastChange: lastChange, ResultDigest: digest[:], Result: encoded}
}

// forgeAnswer returns another value. Half of the forgeries keep the true digest, so that they would
// be accepted together with the correct replicas' digests if the client did not hash the value. A forged head never
// does: a member check can prove only what a tag covers (Q2).
func forgeAnswer(query *wire.Query, answer *wire.ReadAnswer) *wire.ReadAnswer {
	if page := forgePage(answer); page != nil {
		return buildAnswer(page, answer.LastChange)
	}
	value := &wire.KeyValue{Code: wire.Code_CODE_OK, Ciphertext: answer.ResultDigest, CurrentVersion: 1, Version: &wire.VersionMetadata{Version: 1}}
	forged := buildAnswer(&wire.QueryResult{Code: wire.Code_CODE_OK, Value: value}, answer.LastChange)
	if answer.ResultDigest[0]%2 == 0 && query.GetHead() == nil {
		forged.ResultDigest = answer.ResultDigest
	}
	return forged
}

// forgePage adds or hides one name or change. It returns nil for any other answer.
func forgePage(answer *wire.ReadAnswer) *wire.QueryResult {
	result := &wire.QueryResult{}
	if result.UnmarshalVT(answer.Result) != nil {
		return nil
	}
	isHiding := answer.ResultDigest[0]%2 == 0
	switch names, changes := result.List.GetNames(), slices.Collect(result.Changes.IterateChanges()); {
	case len(names) > 0 && isHiding:
		result.List.Names = names[1:]
	case len(names) > 0:
		result.List.Names = append(names, names[len(names)-1]+"-forged")
	case len(changes) > 0 && isHiding:
		result.Changes = &wire.ChangePage{Next: result.Changes.Next}
		for _, change := range changes[1:] {
			result.Changes.AppendChange(change)
		}
	case len(changes) > 0:
		result.Changes.AppendChange(changes[0])
	default:
		return nil
	}
	return result
}

func (n *wrappedNode) alterSignedBlocks(active *replicaActivation, blocks []*node.SignedBlock) []*node.SignedBlock {
	for index, block := range blocks {
		switch active.mode {
		case workload.Silent:
			active.countEffects("dropped_write_replies", len(block.Results.Results))
		case workload.ForgeReply:
			active.countEffects("false_write_replies", len(block.Results.Results))
			blocks[index] = n.forgeSignedBlock(block)
		}
	}
	if active.mode == workload.Silent {
		return nil
	}
	return blocks
}

// forgeSignedBlock signs "denied" for every request. For an odd sequence number it sends that
// signature with the true results instead, which would make the client's receipt invalid.
func (n *wrappedNode) forgeSignedBlock(original *node.SignedBlock) *node.SignedBlock {
	executed := original.Results.Executed
	block := &operation.Block{BlockHeader: operation.BlockHeader{Sequence: executed.Sequence}, Digest: wire.Digest(executed.BlockDigest)}
	var results [][]byte
	for _, source := range original.Results.Requests {
		request := &operation.Request{Digest: source.Digest}
		for _, digest := range original.Results.WriteDigests[source.FirstIndex:][:source.WriteCount] {
			request.Writes = append(request.Writes, operation.Write{Digest: digest})
			results = append(results, wire.Encode(&wire.Result{Code: wire.Code_CODE_DENIED, IsRecorded: true, Sequence: executed.Sequence, Index: uint32(len(results))}))
		}
		block.Requests = append(block.Requests, request)
	}
	forged := &node.SignedBlock{Epoch: original.Epoch, Results: operation.NewBlockResults(original.Epoch.Digest, block, results)}
	if key := n.GetServingState().ActiveKey; key != nil {
		forged.Signature = key.Signer.Sign(operation.BuildExecutedBytes(n.clusterID, forged.Results.Executed))
	}
	if executed.Sequence%2 == 1 {
		forged.Results = original.Results
	}
	return forged
}
