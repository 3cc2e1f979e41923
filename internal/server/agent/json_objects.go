package agent

import (
	"bytes"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/rivenmoor/heptad/client"
)

const (
	// maxPatchDepth bounds the cost of a merge, which parses a nested object of the target once per level.
	maxPatchDepth = 32
	// minMemberBytes is what a member takes besides its name, as in "":0.
	minMemberBytes = 4
)

var errPatchedValueTooLarge = newBadRequestError("the patched value exceeds %d bytes", client.MaxValueBytes)

// applyMergePatch implements RFC 7396 for a valid patch. Members that patch does not name keep their bytes.
func applyMergePatch(target, patch jsontext.Value) (jsontext.Value, error) {
	merger := patchMerger{patch: jsontext.NewDecoder(bytes.NewBuffer(patch), jsontext.AllowDuplicateNames(true))}
	return merger.mergeValue(target, 0)
}

// patchMerger reads a patch once, and stops as soon as the result is known to exceed the size of a value.
type patchMerger struct {
	patch *jsontext.Decoder
	// minResultBytes counts the members that the patch has set so far.
	minResultBytes int
}

// mergeValue consumes the patch's next value. The patch is valid, so no read fails.
func (m *patchMerger) mergeValue(target jsontext.Value, depth int) (jsontext.Value, error) {
	if m.patch.PeekKind() != '{' {
		value, err := m.patch.ReadValue()
		return value.Clone(), err
	}
	if depth >= maxPatchDepth {
		return nil, newBadRequestError("the patch nests objects deeper than the limit of %d", maxPatchDepth)
	}
	members := jsonObject{}
	if target.Kind() == '{' && json.Unmarshal(target, &members) != nil {
		return nil, newBadRequestError("the stored value is not a JSON object")
	}
	for _, _ = m.patch.ReadToken(); m.patch.PeekKind() == '"'; {
		token, _ := m.patch.ReadToken()
		name := token.String()
		if m.patch.PeekKind() == 'n' {
			_ = m.patch.SkipValue()
			delete(members, name)
			continue
		}
		if m.minResultBytes += len(name) + minMemberBytes; m.minResultBytes > client.MaxValueBytes {
			return nil, errPatchedValueTooLarge
		}
		var err error
		if members[name], err = m.mergeValue(members[name], depth+1); err != nil {
			return nil, err
		}
	}
	_, _ = m.patch.ReadToken()
	merged := appendJSON(nil, members)
	if depth > 0 && len(merged) > client.MaxValueBytes { // The outermost object may wrap a shorter value.
		return nil, errPatchedValueTooLarge
	}
	return merged, nil
}

// appendSubkeys appends object with null in place of every leaf, and of everything below maxDepth
// levels if that is positive.
func appendSubkeys(destination, object []byte, maxDepth int64) []byte {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(object))
	_, _ = decoder.ReadToken() // The object is valid, so no read fails.
	return appendMemberNames(destination, decoder, maxDepth)
}

// appendMemberNames starts after an object's opening brace, and consumes its closing brace.
func appendMemberNames(destination []byte, decoder *jsontext.Decoder, remainingDepth int64) []byte {
	destination = append(destination, '{')
	for isFirst := true; decoder.PeekKind() == '"'; isFirst = false {
		if !isFirst {
			destination = append(destination, ',')
		}
		name, _ := decoder.ReadValue()
		destination = append(append(destination, name...), ':')
		if decoder.PeekKind() != '{' || remainingDepth == 1 {
			_ = decoder.SkipValue()
			destination = append(destination, jsonNull...)
			continue
		}
		_, _ = decoder.ReadToken()
		if decoder.PeekKind() == '}' {
			_, _ = decoder.ReadToken()
			destination = append(destination, jsonNull...)
			continue
		}
		destination = appendMemberNames(destination, decoder, remainingDepth-1)
	}
	_, _ = decoder.ReadToken()
	return append(destination, '}')
}
