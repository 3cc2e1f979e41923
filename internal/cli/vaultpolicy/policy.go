// Package vaultpolicy parses Vault's ACL policies, evaluates them by Vault's rules of matching and priority, and
// translates them into grants that allow no more access to a value. It does no I/O.
package vaultpolicy

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/hashicorp/hcl"
	"github.com/hashicorp/hcl/hcl/ast"
)

// MaxPolicyBytes bounds the text of one policy.
const MaxPolicyBytes = 4 << 20

// maxNestingDepth bounds the nesting of a policy, because the parser recurses.
const maxNestingDepth = 1000

// Capabilities is a set of Vault's capabilities that apply to a KV engine.
type Capabilities uint8

// The capabilities.
const (
	CapabilityCreate Capabilities = 1 << iota
	CapabilityRead
	CapabilityUpdate
	CapabilityPatch
	CapabilityDelete
	CapabilityList

	allCapabilities = CapabilityList<<1 - 1
)

// capabilityNames is ordered like the bits.
var capabilityNames = []string{"create", "read", "update", "patch", "delete", "list"}

// otherCapabilityNames allow no request to a KV engine's keys.
var otherCapabilityNames = []string{"deny", "sudo", "subscribe", "recover"}

// legacyCapabilityNames maps each value of the attribute "policy" to its capabilities.
var legacyCapabilityNames = map[string][]string{
	"": nil, "deny": {"deny"}, "read": {"read", "list"},
	"write": {"create", "read", "update", "delete", "list"}, "sudo": {"create", "read", "update", "delete", "list"},
}

// supportedAttributes are those of a path that restrict no request to a key beyond its capabilities.
var supportedAttributes = []string{"capabilities", "policy", "comment", "subscribe_event_types"}

// ParseCapabilities ignores the names that are no Capabilities.
func ParseCapabilities(names []string) (capabilities Capabilities) {
	for index, name := range capabilityNames {
		if slices.Contains(names, name) {
			capabilities |= 1 << index
		}
	}
	return capabilities
}

// String returns the names, with commas between them.
func (c Capabilities) String() string {
	var names []string
	for index, name := range capabilityNames {
		if c&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

// Policy is a parsed ACL policy.
type Policy struct {
	Name  string
	Rules []*Rule
}

// Rule is one path block of a policy.
type Rule struct {
	PolicyName string
	Line       int
	// Path has no leading slash, and may have wildcards and templates.
	Path         string
	Capabilities Capabilities
	IsDenied     bool
	// Unsupported names the attributes and capabilities that no grant can enforce. Such a rule counts as a deny.
	Unsupported []string
}

// String names the rule for a reviewer.
func (r *Rule) String() string {
	return fmt.Sprintf("policy %q, line %d: path %.300q", r.PolicyName, r.Line, r.Path)
}

// Parse takes a policy in HCL or JSON.
func Parse(name, text string) (policy *Policy, err error) {
	defer func() {
		if failure := recover(); failure != nil { // The library panics at some invalid escapes and numbers.
			err = fmt.Errorf("%.200v", failure)
		}
		if err != nil {
			policy, err = nil, fmt.Errorf("policy %q: %w", name, err)
		}
	}()
	if len(text) > MaxPolicyBytes || computeNestingDepth(text) > maxNestingDepth {
		return nil, fmt.Errorf("it exceeds %d bytes or %d nested brackets", MaxPolicyBytes, maxNestingDepth)
	}
	file, err := hcl.Parse(text)
	if err != nil {
		return nil, err
	}
	root, isObject := file.Node.(*ast.ObjectList)
	if !isObject {
		return nil, errors.New("expected an object")
	}
	if names := listOtherAttributes(root, []string{"name", "path"}); len(names) > 0 {
		return nil, fmt.Errorf("unsupported attributes %q, expected path", names)
	}
	policy = &Policy{Name: name}
	lines := lineFinder{remainingText: text, line: 1}
	for _, item := range root.Filter("path").Items {
		rule, err := parseRule(item, &lines)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", rule.Line, err)
		}
		rule.PolicyName = name
		policy.Rules = append(policy.Rules, rule)
	}
	return policy, nil
}

// computeNestingDepth also counts the opening brackets in strings and comments.
func computeNestingDepth(text string) (maxDepth int) {
	depth := 0
	for _, character := range text {
		switch character {
		case '{', '[':
			depth++
		case '}', ']':
			depth = max(0, depth-1)
		}
		maxDepth = max(maxDepth, depth)
	}
	return maxDepth
}

// lineFinder finds the lines of tokens in their order, since the library records no position in JSON.
type lineFinder struct {
	remainingText string
	line          int
}

func (f *lineFinder) findLine(key *ast.ObjectKey) int {
	if key.Pos().Line > 0 {
		return key.Pos().Line
	}
	if before, after, isFound := strings.Cut(f.remainingText, key.Token.Text); isFound {
		f.remainingText, f.line = after, f.line+strings.Count(before, "\n")
	}
	return f.line
}

func listOtherAttributes(object *ast.ObjectList, knownNames []string) (names []string) {
	for _, item := range object.Items {
		if name := fmt.Sprint(item.Keys[0].Token.Value()); !slices.Contains(knownNames, name) {
			names = append(names, name)
		}
	}
	return names
}

// parseRule also returns a rule with an error, for its line.
func parseRule(item *ast.ObjectItem, lines *lineFinder) (*Rule, error) {
	block, isBlock := item.Val.(*ast.ObjectType)
	if len(item.Keys) == 0 || !isBlock {
		return &Rule{Line: item.Val.Pos().Line}, errors.New(`expected path "PATH" { ... }`)
	}
	path := strings.TrimPrefix(fmt.Sprint(item.Keys[0].Token.Value()), "/")
	rule := &Rule{Line: lines.findLine(item.Keys[0]), Path: path}
	var attributes struct {
		Policy       string   `hcl:"policy"`
		Capabilities []string `hcl:"capabilities"`
	}
	if err := hcl.DecodeObject(&attributes, block); err != nil {
		return rule, err
	}
	legacyNames, isKnown := legacyCapabilityNames[attributes.Policy]
	if !isKnown {
		return rule, fmt.Errorf("policy = %.80q, expected deny, read, write or sudo", attributes.Policy)
	}
	names := slices.Concat(attributes.Capabilities, legacyNames)
	if slices.Contains(names, "deny") { // It overrides everything else.
		rule.IsDenied = true
		return rule, nil
	}
	rule.Capabilities, rule.Unsupported = ParseCapabilities(names), listOtherAttributes(block.List, supportedAttributes)
	for _, name := range names {
		if !slices.Contains(capabilityNames, name) && !slices.Contains(otherCapabilityNames, name) {
			rule.Unsupported = append(rule.Unsupported, fmt.Sprintf("the capability %.80q", name))
		}
	}
	return rule, nil
}
