package exchange

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"lukechampine.com/blake3"
	"pgregory.net/rapid"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestTagIsKeyedBLAKE3(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		exporterValue := rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "exporter")
		digest := wire.Digest(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "digest"))
		_, key := DeriveChannel(exporterValue)
		secret := wire.ComputeDigest(keyDomain, exporterValue)
		hasher := blake3.New(TagSize, secret[:])
		_, _ = hasher.Write(digest[:])
		expected := hasher.Sum(nil)
		if !key.VerifyTag(&digest, expected) {
			t.Fatalf("tag=%x, expected %x", key.ComputeTag(&digest), expected)
		}
		if key.VerifyTag(&digest, expected[:TagSize-1]) || key.VerifyTag(&digest, nil) {
			t.Fatal("a truncated tag is accepted")
		}
	})
}

func TestKeyIsNotPrinted(t *testing.T) {
	_, key := DeriveChannel([]byte("exporter"))
	if text := fmt.Sprintf("%v %+v %#v", key, &key, key); strings.Contains(text, fmt.Sprint(key.words[0])) {
		t.Fatalf("text=%q shows the key", text)
	}
}

func TestClaimDigestCoversEveryField(t *testing.T) {
	digests := map[wire.Digest]bool{}
	claims := []Claim{
		{}, {RequestDigest: wire.Digest{1}}, {Index: 1}, {EpochDigest: wire.Digest{1}}, {LastChange: 1},
		{ResultDigest: wire.Digest{1}},
	}
	for _, claim := range claims {
		digests[claim.ComputeDigest()] = true
	}
	if len(digests) != len(claims) {
		t.Fatalf("%d digests for %d claims", len(digests), len(claims))
	}
}

func TestNoticeDigestCoversNumberAndDiffersFromARequests(t *testing.T) {
	message := []byte("message")
	sameInput := append(make([]byte, 8), message...)
	if digest := ComputeNoticeDigest(0, message); digest == ComputeNoticeDigest(2, message) ||
		digest == ComputeRequestDigest(sameInput) {
		t.Fatal("a notice's digest fits another number, or a request")
	}
}

func TestReplayWindowsMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var windows ReplayWindows
		var highestCounts [2]int
		seen := map[uint64]bool{}
		for range 200 {
			index := rapid.IntRange(0, 1).Draw(t, "window")
			scale := rapid.SampledFrom([]int{3, ReplayWindowSize + 2}).Draw(t, "scale")
			count := max(1, highestCounts[index]+rapid.IntRange(-scale, scale).Draw(t, "offset"))
			number := uint64(2*count + index)
			expected := !seen[number] && highestCounts[index]-count < ReplayWindowSize
			if windows.Accept(number) != expected {
				t.Fatalf("count=%d highest=%d: expected acceptance=%t", count, highestCounts[index], expected)
			}
			seen[number], highestCounts[index] = true, max(highestCounts[index], count)
		}
	})
}

func TestDecodeContentRefusesWhatNoHostSends(t *testing.T) {
	const bulk = wire.RequestClass_REQUEST_CLASS_BULK
	for name, content := range map[string]*wire.RequestContent{
		"number zero":    {},
		"wrong window":   {Number: 3},
		"unknown class":  {Number: 2, Class: bulk + 1},
		"negative class": {Number: 2, Class: -1},
		"read and write": {Number: 2, Reads: []byte{0}, Write: []byte{0}},
		"truncated read": {Number: 2, Reads: []byte{5, 1}},
		"too many reads": {Number: 2, Reads: make([]byte, wire.MaxFrameLength+1)},
		"large as small": {Number: 2, Write: make([]byte, MaxSmallContentBytes)},
		"large control":  {Number: 3, Class: bulk, Control: make([]byte, MaxControlBytes+1)},
	} {
		if _, err := DecodeContent(wire.Encode(content), &wire.RequestContent{}); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: err=%v", name, err)
		}
	}
	valid := &wire.RequestContent{Number: 3, Class: bulk, Reads: make([]byte, wire.MaxFrameLength)}
	if count, err := DecodeContent(wire.Encode(valid), valid); err != nil || count != wire.MaxFrameLength {
		t.Errorf("read_count=%d err=%v", count, err)
	}
}

type recordingSink struct{ messages []string }

func (s *recordingSink) record(lane string, message []byte) {
	for len(message) > 0 {
		_, payload, rest, _ := CutItem(message)
		lane, message = lane+fmt.Sprint(" ", len(payload)), rest
	}
	s.messages = append(s.messages, lane)
}
func (s *recordingSink) Send(message []byte)     { s.record("small", message) }
func (s *recordingSink) SendBulk(message []byte) { s.record("bulk", message) }
func (s *recordingSink) GetQueuedBytes() int     { return 0 }
func (s *recordingSink) Close()                  {}

func TestOutboxSendsALargeItemBehindEarlierOnes(t *testing.T) {
	sink := &recordingSink{}
	outbox := Outbox{Sink: sink}
	for _, size := range []int{1, 2, MaxSmallItemBytes + 1, 3} {
		outbox.Add(KindEpoch, make(Bytes, size))
	}
	outbox.AddBehindBulk(KindEpoch, make(Bytes, 4))
	outbox.Flush()
	const expected = "small 1 2, bulk 16385, small 3, bulk 4"
	if actual := strings.Join(sink.messages, ", "); actual != expected {
		t.Fatalf("messages=%q, expected %q", actual, expected)
	}
}

func FuzzItems(f *testing.F) {
	f.Add(AppendItem(nil, KindRequest, &wire.RequestContent{Number: 2, Reads: []byte{1, 0}}))
	f.Add(AppendItem(nil, KindAnswerRow, Bytes(AppendResult(nil, 7, []byte("result")))))
	f.Fuzz(func(t *testing.T, message []byte) {
		for len(message) > 0 {
			_, payload, rest, err := CutItem(message)
			if err != nil {
				return
			}
			if len(payload)+len(rest) >= len(message) {
				t.Fatalf("an item of %d bytes leaves %d of %d", len(payload), len(rest), len(message))
			}
			if count, err := DecodeContent(payload, &wire.RequestContent{}); err == nil && count > wire.MaxFrameLength {
				t.Fatalf("read_count=%d", count)
			}
			if lastChange, result, _, err := CutResult(payload); err == nil {
				againChange, againResult, _, _ := CutResult(AppendResult(nil, lastChange, result))
				if againChange != lastChange || !bytes.Equal(againResult, result) {
					t.Fatalf("result %x does not survive a round trip", payload)
				}
			}
			message = rest
		}
	})
}

// BenchmarkMemberTags has the cryptography of one get at a member.
func BenchmarkMemberTags(b *testing.B) {
	id, key := DeriveChannel([]byte("exporter"))
	encoded := wire.Encode(&wire.RequestContent{Number: 2, Reads: append([]byte{70}, make([]byte, 70)...)})
	digest := ComputeRequestDigest(encoded)
	credential := Credential(key.AppendCredential(nil, id, 1, &digest))
	var content wire.RequestContent
	var statements []byte
	b.ReportAllocs()
	for b.Loop() {
		claim := Claim{RequestDigest: ComputeRequestDigest(encoded)}
		_, err := DecodeContent(encoded, &content)
		if err != nil || !key.VerifyTag(&claim.RequestDigest, credential.GetTag()) {
			b.Fatalf("the request is refused: err=%v", err)
		}
		statements = key.AppendStatement(statements[:0], &claim)
	}
}
