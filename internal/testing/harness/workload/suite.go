package workload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
)

// Case is one workload of a suite.
type Case struct {
	Name string
	// Content is a valid workload file.
	Content []byte
}

// suite is a family of workloads. The name of a case lists, separated by dots, the patches that it applies to Base.
type suite struct {
	Base    json.RawMessage            `json:"base"`
	Patches map[string]json.RawMessage `json:"patches"`
	Cases   []string                   `json:"cases"`
}

// LoadSuite returns the cases of the suite file at path whose names match the regular expression
// casePattern. lastPatch, unless it is empty, applies to each.
func LoadSuite(path, casePattern, lastPatch string) ([]Case, error) {
	pattern, err := regexp.Compile(casePattern)
	if err != nil {
		return nil, err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var loaded suite
	if err := decodeStrictly(content, &loaded); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var cases []Case
	for _, name := range loaded.Cases {
		if !pattern.MatchString(name) {
			continue
		}
		content, err := loaded.buildCase(name, lastPatch)
		if err != nil {
			return nil, fmt.Errorf("%s: case %q: %w", path, name, err)
		}
		cases = append(cases, Case{name, content})
	}
	if len(cases) == 0 {
		return nil, fmt.Errorf("%s: %q matches none of the cases %q", path, casePattern, loaded.Cases)
	}
	return cases, nil
}

func decodeStrictly(content []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	decoder.UseNumber() // A float64 would round a seed.
	return decoder.Decode(value)
}

func (s *suite) buildCase(name, lastPatch string) ([]byte, error) {
	patches := []json.RawMessage{s.Base}
	for patchName := range strings.SplitSeq(name, ".") {
		if s.Patches[patchName] == nil {
			return nil, fmt.Errorf("patch %q is not defined", patchName)
		}
		patches = append(patches, s.Patches[patchName])
	}
	if lastPatch != "" {
		patches = append(patches, json.RawMessage(lastPatch))
	}
	var document any = map[string]any{"name": name}
	for _, encoded := range patches {
		var patch map[string]any
		if err := decodeStrictly(encoded, &patch); err != nil {
			return nil, fmt.Errorf("decode a patch: %w", err)
		}
		document = applyPatch(document, patch)
	}
	content, err := json.MarshalIndent(document, "", "  ")
	if err == nil {
		_, err = Parse(content)
	}
	return content, err
}

// applyPatch modifies and returns document. It merges objects by name and arrays by index, and null removes a field.
func applyPatch(document, patch any) any {
	switch patch := patch.(type) {
	case map[string]any:
		fields, isObject := document.(map[string]any)
		if !isObject {
			fields = map[string]any{}
		}
		for name, value := range patch {
			if fields[name] = applyPatch(fields[name], value); value == nil {
				delete(fields, name)
			}
		}
		return fields
	case []any:
		elements, _ := document.([]any)
		elements = append(elements, make([]any, max(0, len(patch)-len(elements)))...)
		for index, value := range patch {
			elements[index] = applyPatch(elements[index], value)
		}
		return elements
	}
	return patch
}
