/* Sets as bit masks, and the choice of a value, for group.pml and takeover.pml. COUNT takes a set of at most 4 nodes. */

#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) & BIT(node)) != 0)
#define ADD(set, node) set = set | BIT(node)
#define REMOVE(set, node) set = set & ~BIT(node)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define FIRST_NODE(set) COUNT(((set) - 1) & ~(set))
#define HAS_PAIR(set, voters) (COUNT((set) & (voters)) >= 2)
#define IS_BLOCKING(set, voters) (COUNT((set) & (voters)) >= COUNT(voters) - 1)

/* Runs `action` for one of the values 0 to 3, or 0 to 7, that satisfy `guard`. */
#define OPTION(guard, action, value) :: d_step { guard(node, value) -> action(node, value) }
#define FOUR_OPTIONS(guard, action) \
  OPTION(guard, action, 0) OPTION(guard, action, 1) OPTION(guard, action, 2) OPTION(guard, action, 3)
#define OPTIONS(guard, action) \
  FOUR_OPTIONS(guard, action)  \
  OPTION(guard, action, 4) OPTION(guard, action, 5) OPTION(guard, action, 6) OPTION(guard, action, 7)
