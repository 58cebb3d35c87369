"""Every tuned value of the clustering.

journal/exact-covariances.md and journal/tree-independent-groups.md have the measurements.
Distances are in units of encoding.RESOLUTION. Modules read these as attributes, so that
benchmarks/clustering/cluster_ablation.py can replace one at a time.
"""

# The summary

# Expected signatures in the sample. A larger one lets smaller groups be independent of the tree,
# and costs about 35 bytes per signature on the links next to the root.
SAMPLE_SIZE = 512
# A relay with more supernodes than the first value contracts them to the second. The slack spreads
# one contraction over 22 devices, and leaves two supernodes for each of 24 groups.
MAX_SUPERNODES = 71
CONTRACTED_SUPERNODES = 50

# The graph and its Cheeger bounds

# Five vertices for each of 24 groups. With fewer, a vertex mixes small groups; the time of the
# separation test grows in proportion.
MAX_VERTICES = 128
# Weight of the weekend and weekday blocks when neighbors are chosen, since their noise has long
# tails. At 1, a twenty-fifth of the random fleets' passes are lost.
WEEKLY_WEIGHT = 0.5
# Lowest bandwidth of the kernel. A wider one makes the lower bound conclusive more often, and the
# upper bound less often.
MIN_BANDWIDTH = 0.5
# A cut is final if its upper bound is below this. A long, thin group also has a small eigenvalue.
SEPARATED_CONDUCTANCE = 0.3
# A part is one group if its lower bound exceeds this. A lower value overlooks small groups.
CONNECTED_CONDUCTANCE = 0.33

# The separation test: a density valley

# A part is tested against this many nearest parts. Seven gain nothing.
JOIN_CANDIDATES = 4
# Distance between the means over the sum of the standard deviations, along Fisher's discriminant.
# It is 1.32 for the halves of a Gaussian and 1.73 for any cut of a uniform continuum.
MIN_GAP_RATIO = 3.0
# Weight, in members, of the prior that a part varies equally in all directions of each block.
PRIOR_MEMBERS = 1.4
# Standard deviation of the prior on a time shift between members, with the weight of one member.
PRIOR_SHIFT_HOURS = 2.0
# Order of the norm that combines the two conditions. At infinity each must merely hold; at this
# value, two conditions that hold equally well need a margin of 12%.
CONDITION_NORM_ORDER = 6

# The separation test: a difference that matters

# One group's parts may be this far apart, plus the terms below as a root sum of squares.
TOLERANCE = 0.85
# Per unit of the signatures' standard error and of the difference between the parts' sketches.
WEATHER_GAIN = 0.9
# Per unit of difference in how the parts' readings cover the week.
IMBALANCE_GAIN = 2.5
# Factor on both gains in the weekend and weekday blocks, which rest on a few days each.
WEEKLY_FACTOR = 9.0
# For a part that may be the other's faulty sensors. The term's square has half of its weight where
# the ratio of their sizes is DEFECT_SHARE. A higher share joins small groups that differ only in
# their dynamics, and a lower one gives noisy sensors their own cluster.
DEFECT_TOLERANCE = 1.8
DEFECT_SHARE = 0.018

# Continua

# A part with a larger radius is cut without a valley. At 1.4, true groups begin to be cut, and real
# meters gain under 1% more.
MAX_RADIUS = 1.6
# Radius that one unit of standard error explains in the calendar blocks.
RADIUS_GAIN = 2.0
# Sampled devices on each side of such a cut. A group with fewer is rare: the sample cannot be
# trusted to find it.
MIN_SIDE_COUNT = 16
# Such cuts end at this many clusters. Twice as many lower the error of real meters by up to 0.6%.
CONTINUUM_CLUSTER_COUNT = 7
# Sides whose means are farther apart are different kinds of load, which that limit does not join.
# The halves of one kind of real meter are 1.5 to 2 apart.
MIN_SIDE_DISTANCE = 2.6
# In a small fleet, distant sides and those of the first cut need only this share, and this count.
MIN_SMALL_SIDE_SHARE = 0.1
MIN_SMALL_SIDE_COUNT = 4

# Clusters

# A smaller group does not justify the radio traffic of another model.
MIN_MEMBER_SHARE = 0.0025
# In a smaller fleet a new cluster needs a fourth member. Otherwise many devices would be in
# clusters that a single failure pauses.
SMALL_FLEET_DEVICES = 100
# A history is incomplete if its imbalance exceeds the fleet's median by more. Beside histories of
# several weeks, it then lacks two days of the week.
MAX_EXCESS_IMBALANCE = 0.25
# Leaves room, under the protocol's limit of 64, for the locked clusters that a survey omits.
MAX_CLUSTER_COUNT = 40

# Clusters of different regions whose centroids are nearer than this are one group.
GROUP_DISTANCE = 1.0

# Change over time

# Separation scores within this factor are a tie. Evidence must exceed a threshold by more to change
# the previous partition.
HYSTERESIS = 1.2
# Factor on MIN_SIDE_COUNT for a new cut in an existing continuum, since sizes vary from day to day.
RECUT_SIDE_FACTOR = 4
# A device leaves its cluster if its squared distance from it exceeds the ratio times that from the
# nearest landmark, plus the margin. In a continuum many devices lie near a boundary.
MOVE_RATIO = 2.5
CONTINUUM_MOVE_RATIO = 5.0
MOVE_MARGIN = 0.25
# A signature is an outlier beyond this multiple of its nearest landmark's radius.
OUTLIER_RADIUS_FACTOR = 2.0
# The previous partition stays while each cluster shares this fraction of its members with its
# counterpart in a new one, and at most the following share of the fleet are outliers. New landmarks
# move a tenth of a continuum's devices, and seasonal outliers return.
MIN_AGREEMENT = 0.9
MAX_OUTLIER_SHARE = 0.02
MAX_CONTINUUM_OUTLIER_SHARE = 0.5
# A survey follows once outliers grow by this share of the fleet, which is nearly enough for a new
# cluster, or once the fleet grows by this factor.
SURVEY_OUTLIER_SHARE = 0.002
SURVEY_FLEET_GROWTH = 1.05
